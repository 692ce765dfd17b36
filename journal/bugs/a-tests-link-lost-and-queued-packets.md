# A test's lossless link lost and queued packets

**Found by** a full run of `make test`.

**How it showed.** In `TestASlotsFirstGOPSurvivesReordering`, one slot lacked two packets and 12 frames, and sent no PLI.

**Cause.** The test's link had two faults, and the failure took both.

- Four slots open with some 250 datagrams in 50 ms, and a socket's default buffer holds about 90. The kernel counted drops in 15 of 24 runs in which one process was held now and then.
- To keep the order, each datagram waited for a timer of 200 µs after the one before. Such a timer takes over a millisecond in Go, so the link carried about 7 Mbit/s. The opening then stood in a queue of 300 to 700 ms.

The relay rightly took that queue for congestion, during which it retransmits nothing. So the frames from a lost packet up to the next keyframe never became decodable.
A trace of every datagram showed this in two failed runs: a gap of two sequence numbers, and delays of 600 ms or more around it.

**Fix.** Every test that puts a browser behind a link shares the new rig. Its sockets hold 4 MiB. One delay line in each direction delivers by the kernel's time of arrival, so a late link
neither reorders datagrams nor limits their rate. The test counts frames as they leave the link, where it had counted them as they entered. That took the usual shortfall from 2 or 3 frames to 0 or 1, so the limit is 5 and not 8.

| runs of the test | before | after |
|---|---|---|
| Three at once on three cores | 1 of 36 failed | not run |
| Six at once on six cores, with the link's process held for 20 to 100 ms about five times a second | 4 of 36 failed | 0 of 36 failed |
| With the relay's lead of 30 ms taken out | 3 of 3 failed, in two slots of four | 6 of 6 failed, in every slot |

`TestChromiumKeepsItsVideoThroughAShortStall` had the same chain of timers. With the relay's refutation of a stall taken out, it failed 3 runs of 3 before, and fails 6 of 6 now.

**Wrong guesses.** [The first mend](../amplifying-races.md#a-link-that-was-later-than-it-meant-to-be) put a run that lost packets in every slot down to full cores. Those losses were most likely this overflow.
We also suspected that a relay which is held between reading its clock and sending would shorten its lead. The lead was 33 to 42 ms in 30 runs, though none of them held the relay.

**Cost.** None.

**Role.** Tests.
