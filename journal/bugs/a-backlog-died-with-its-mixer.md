# A backlog was lost when its mixer was paused, stopped or killed

**Found by** the audit, and a tester of the feed.

**How it showed.** Two stores were paused for 20 s. If the room's mixer was then paused for 6 s, got SIGTERM or was killed, the recording lacked 14 to 20 s of every speaker.

**Cause.** The parts that awaited their commit were in one mixer's memory alone. Control moved the room after 4 s of silence, and the successor had only the relay's 4 s to go on.

**Fix.** Parts that are held up are copied to a spool, in the mixer's folder and in one other mixer's. Whoever claims a room whose head is old asks all mixers for copies, and adopts
those that continue the head: each names the checksum of the part before it. A copy keeps the seats that it was composed under, so it is fenced like any other part.
Control no longer waits 4 s for a silent mixer whose backlog has a copy, since the relay forgets the rest meanwhile. A mixer that gets SIGTERM mixes on while nobody could take over.

A spool on the mixer's own disk alone would not outlive its machine. The stores cannot hold the copies, as they may be what is down. A longer buffer in the relay would
have every successor mix 40 s again, and holds nothing of a speaker who has left.

A second tester of the feed found three faults in this. A full backlog that was adopted never drained, because the publisher asked to be woken before it knew that it had to. A mixer that had put off stopping left
before control had heard of its copies, and so cost 1.5 s; it now stays for that long. And a restart of both holders threw the copies away, as a third mixer asked only once. That one now waits for them while it keeps the room's packets.

**What is left.** Time with no mixer at all was [a bug of its own](a-time-with-no-mixer-was-lost.md). [The loss of both mixers](a-backlog-was-lost-with-two-mixers.md) has its own file.

**Cost.** In an outage a mixer writes its feeds to its disk, and sends them to another. A takeover of a feed that is over 2 s behind waits up to 250 ms for a mixer that does not answer, or 2 s if it is over 3 s behind and that mixer is not down. With two mixers away, a feed that is over 4.5 s behind waits 5 s more.
SIGTERM can take up to 40 s in an outage. Speed was not measured.

**Test.** `TestABacklogOutlives...` and `TestAMixerThatIsAskedToStopMixesThroughAnOutageOfControl` in e2e, `copies_test.go` in the publisher, and the spool's own. The simulation has a spool too, and lets a head
hold another epoch's part only if its own epoch was offered that copy.

**Role.** Relay.
