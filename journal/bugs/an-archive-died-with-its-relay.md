# What was said with no mixer died with its relay

**Found by** a review of [the fix for a time with no mixer](a-time-with-no-mixer-was-lost.md).

**How it showed.** A cell's only mixer was killed, and 9 s later its relay. The recording lacked those 9 s. With no restart at all, a long time without a mixer lost its oldest video, and then its oldest audio.

**Cause.** The archive was in memory alone.

**Fix.** A relay also writes it to its folder, once 5 s are unmixed or the room has half of its share of the memory. A new process takes those rooms up as shelved ones, before it answers any mixer.

- The disk follows the archive by a cursor, as a subscriber follows a history. One that is slow, full or hung holds up no loop, and is caught up with from memory.
- The files hold what the archive does: streams that end with their spell on air, for mixers alone. So the same two checks keep a kicked or muted speaker out: the stream's spell, and the position of the exit.
- The ledger's heads erase them, and no mixer's word. A room that is deleted while its relay is down leaves that disk when the relay is back.
- A browser sends keyframes only on request, so its archived video had nothing to be decoded from. The relay now asks for one when the room becomes overdue. The seconds before that are still heard and not seen.

## The wait

A relay that is down may now come back with the only archive, and the others keep what is said meanwhile. So a feed that is far behind does not skip a time that no relay in reach has, while:

- a relay that has said that it holds the time is away, and has not been removed;
- it hears no relay at all;
- two relays have been away for under a minute. Both of a room's relays keep everything, so with one away the other would have the time.

The ledger does not say which relays had a room, and a time in which nobody was on air looks the same as one that is missing. To wait for every relay that is down would hold such feeds for as long as any one is.

## What is left

Relays that die with the mixer have not begun to write. To write all the time would take 220 KB a second for each room on each relay, to save the seconds that a failover is allowed anyway. `TestAnArchiveOutlivesARestartJustAfterItsMixersDeath` shows it, and is expected to fail.
Nothing is synced. Files from after the present, which a room clock that was set back leaves, are erased.

**Cost.** With no mixer, or in a long outage, a relay writes all that it carries, which at 1,000 standard rooms is 220 MB a second (calculated). It keeps its last seconds twice, and sends them twice. With healthy mixers it writes nothing.
A feed that is far behind may hold for a minute beside two dead relays, and an ended room's until some relay is back. Each browser is asked for one more keyframe in an outage. The files are new in format 4.

**Test.** `TestWhatIsSaidWithNoMixerOutlivesTheRelay` and `TestAnArchiveOnDiskIsWaitedForRecordedUpToAKickAndErased` in e2e; `save_test.go` and `archivedir` in the relay; `catchup_test.go` in the mixer.

**Role.** Relay.
