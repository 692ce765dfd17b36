# Packets that awaited their verdict died with their relay

**The rule in force.** Each waiting packet that may be from on air has an *interim record* in its relay's tail, and a copy of that in the other relay's memory. The record says where the packet belongs by what is known so far: in an interval's track, or in the quarantine. The packet's exit withdraws the record. The records that still stand are handed in by the relay's next process, and by the other relay once the first has been silent for a second.

**Found by** `stalls.yaml`, in which [three runs](../runs/stalls-again.md) lost 0.3 to 2.2 s of speech when a relay or the whole cell was killed just after a stall.

**Cause.** [The queue](../one-queue.md) was only in memory, and a packet waits there until its link has drained, or for up to 30 s if nothing dates it.
That had bred two special cases for a room's end, when a cell is often stopped. A backlog was then logged as it came, which dated its start up to 4.1 s late. And a copy of each undated packet went to the quarantine after a second.

## The options

| weighed | result |
|---|---|
| Send a copy of each doubtful packet to the quarantine at once | The other relay would have it too. But nothing takes a packet out of the quarantine, so the 16 s of a mute in a stall of 20 s would be saved for good, with no fault at all. |
| Log each packet for its track as soon as it is proved | It is then dated by a link that has not drained: up to 4.1 s late in the test of a room's end. Until the proof it is still only in memory. |
| Write the whole queue at each settlement, and let the last copy count | It needs no state for each packet. But a queue that waits for 30 s would be written 120 times. |
| Write the queue's entries and its evidence, and judge them in the next process | That process lacks the connection's clocks and the timeline, so all of those would need a stored form. |
| **Interim records** | Chosen. The running relay judges, and the disk holds only its conclusions. |

A record is written again, whole, when the verdict changes and every 4 s, since the tail reaches back for only 6 s. While a link drains, the date of a packet that is on air narrows at each settlement. A record without the payload then corrects it.
The frames back to the keyframe of such video get records too.

The records name no source. The offset of the relay's source goes on while a packet waits, and would otherwise pass the packet as saved.

### The other relay's copy

The tail alone does not outlive a wiped disk. So each record also goes to the other relay, on whichever subscription that has, once the cell's upgrade is finished.

A lost withdrawal must not put a mute in the quarantine. So a copy lapses once its relay's watermark is 6 s past it, by when that relay would have stated it again. A new subscription has all records stated again, and the older copies lapse within 0.5 s. No record needs a cursor or a replay.

At first a withdrawal took effect as it came. But a standby gets the packets themselves only every 200 ms, and 2 of 150 random shows lost up to 0.7 s in that gap. A withdrawn copy now stands until a watermark covers the withdrawal.

The other relay cannot tell a death from a pause, a cut or a planned move, and adopts the copies in each case. That can quarantine a packet that its relay later shows to be off air.
We weighed dropping the copies if the watermark was fresh when the placement changed. But a failover follows a death by little more than the 200 ms between two watermarks.

### A muted speaker who moves just before a death

The first version stated each packet by the bounds that it had in the queue. The first packets after a move count as up to 30 s old, until a round trip and their pace have dated them, which takes 0.3 to 0.6 s.
In one run of a small `sluggish.yaml`, speakers moved about 0.5 s after their rooms' end, and the lab killed the cell a second after that end. The quarantine then had 3 to 7 frames of each of 29 muted speakers. We did not find why they moved.

So a record now goes by the bounds that the packet would get if its connection ended, which include a named client's own clock. And a sender report that came within a round trip may show a packet to be off air, though never to be on air.
With a build that made all of 120 speakers move at the end, the records with over 2 s of doubt fell from 48 to 14. Those 14 were of first frames that had overtaken their report, and the next frame withdraws them.

## What it gives

A scenario of 40 rooms had a link in each that stalled for 4 or 9 s, 20 mutes a minute in each room, and five kills of relays in 70 s. Its checker excused only the last 0.5 s before a kill, and not the 30 s that the lab allows the edges of an interval. The two builds ran side by side, once.

| build | runs of frames that broke `kept` |
|---|---|
| 126037dd | 202: two from backlogs, and 200 from edges |
| with records in the tail | 1, which was in the quarantine: see below |

With three wipes in place of the kills, the build with records in the tail alone broke `kept` 126 times, and the one with the other relay's copy 3 times.
Of those, 60 ms were only in the quarantine, and 120 ms of sound and video from an edge were saved nowhere. They were captured 9 and 16 s before their relay's wipe, and were not traced. [Like losses were](#a-former-relays-disk).

`stalls.yaml` then kept `kept` and `absent` with seeds 1905 and 2001 to 2005, in valid runs, and five of them passed. Seed 2003 broke `speaker_delay`, by 0.9 s of one speaker's video after the relay's kill, which was not traced.
Four earlier runs shared four cores, and missed many limits of time. They too broke neither promise.

`TestABacklogThatAMuteOvertookIsSafeWithinHalfASecondOfItsArrival` cuts both relays' power at eleven moments of a drain. Every packet from on air that had arrived 0.5 s before is then in the track or the quarantine. Before, the backlog was only in memory for 1.5 s.
`go test ./internal/relay -run LosePower -shows 1000` does that, or wipes one relay's disk, within a second of the last stall of 1,000 random shows. None lost or leaked a packet.

Both special cases for a room's end are gone, and that backlog is now within 0.3 s of its own time.

**Cost.** A packet that is promptly on air, or surely off air, gets no record. On a good link a mute and its unmute add about 0.6 s of one speaker's packets to the tail. Media that proves to be off air after a stall now lies on the relay's disk for up to 10 s. A room without a quarantine writes only what is proved to be on air.

## A former relay's disk

[Two traced runs](../runs/stalls-on-fresh-seeds.md) repeated the scenario with three wipes, and with the same stricter checker. Seven edges of a time on air lost 20 to 380 ms of sound, three of them with video. Both runs were invalid, since the lab lagged 32 and 43 ms.
All seven had one history. A rebalancing moved the room's standby within a stall, and the backlog reached the former standby 0.4 to 2.7 s later. What proved to be on air went to the mixer. The packets at the edge stayed in doubt and waited, since their speaker had left and nothing narrowed their bounds. That relay was wiped 4 to 15 s later.

The room's other relay follows only its present peer, so nobody had a copy of those interim records.

A relay that has lost a room now sends the quarantine one copy of each waiting packet that its own timestamp puts on air. The packet waits on, and may still reach its track. The quarantine's files leave out what a track has. `TestABacklogThatWaitsAtAFormerRelayOutlivesThatRelaysDisk` shows it, and the lab's `kept` no longer excuses a frame that awaited its verdict when a fault killed its relay.

| weighed | why not |
|---|---|
| The other relay follows former relays too | It holds one set of copies, and adopts it when its peer changes. Each former relay would need a link and a set of its own, for 32 s after every move. |
| A former relay gives up on its packets at once | They would go to the quarantine even when a later report would have put them in a track, or shown them to be off air. |
| It copies every packet that may be on air | A whole mute within a stall would be stored for good. |

**Cost.** A backlog that reaches a former relay is stored twice. If its timestamps have stood still, off-air media can be among the copies. If they have jumped ahead into a mute, on-air media is not, and rests on that relay's disk alone.

## A relay that is cut off

A packet that is off air by the relay's seats got its record only after it had waited 3 s for proof. So a relay that was cut off, had missed an unmute and then died, lost the last 3 s, however long the cut had lasted. Now, once one packet's proof is late, those behind it get their records at once. `TestSpeechAfterAnUnheardUnmuteOutlivesARelayThatHasLongBeenCutOff` lost 1.5 s before that. The first 3 s of a cut are still only in memory, since to close that gap every muted packet would go to disk.

## What is left

A relay that dies in mid-drain has no proof that the backlog's start is from before the mute, since the rest of the backlog goes to a dead port. The packets are then in the quarantine. After a stall of 20 s that holds for 1.1 s, where `kept` allows 0.5 s.
The packets' own timestamps would date them, unless those have stood still, and we keep no track on that assumption.

**That is a limit at the moment of the death.** `TestABacklogWhoseRelayDiesInMidDrainHasATwinThatIsOffAir` has a second speaker, whose device sleeps for the stall's first 6 s, and so until after the mute. After a death 0.65 s into the drain, both quarantines have the same packets with the same dates, to the nanosecond.
The first speaker's begin on air, and the twin's are all off air. Any rule that put the first in a track would break `absent` for the second. The brief asks that the data be kept, and it is. The scenarios' own `kept` asks only for what another speaker received, and nobody received these. The lab's clause on delivered frames asks for more, and we left it as it is.

**It is no limit for a speaker who returns with RTCP.** The backlog has sender reports, and a later report at the other relay ties their clock to ours. With reports the window is 1.0 s, and `…IsDatedByItsSpeakersLaterReports` shows it.
To use that, interim records would have to carry the backlog's reports, and the other relay or a store would have to judge them again. That is the fourth option above, with a stored form for the connection's clocks, and its mistakes would be leaks. It would only move saved speech from the quarantine to a track, so it is not built.

**Role.** Relay.
