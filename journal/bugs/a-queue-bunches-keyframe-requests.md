# A queue bunched keyframe requests

**Found by** the runs [across machines](../many-machines.md), in which 9 and 12 speakers of 48,000 got four requests in 3 s.

**How it showed.** The way down stands still for seconds, and then delivers all that it held. Requests that the relay made 1.55 s apart arrive together.

**Cause.** The relay lengthened the spacing by the queue that echoes showed, and no echo comes while the path stands still.

**Fix.** A request waits until a round trip that began after the last one has ended: the echo of a sender report, or the answer to an ICE check. If that met a queue, the spacing counts from its end.
The regular reports mostly do it. If they have not and another keyframe is wanted, a report and a check go out every 200 ms. A sender that answers neither for 10 s is no longer waited for.

| seeds of 150 with four requests in 3 s, in six stalls of up to 7 s | PLI | FIR | with moves: PLI | FIR |
|---|---|---|---|---|
| before | 129 | 147 | 148 | 150 |
| **now** | 0 | 0 | 16 | 21 |
| with a report and a check right behind every request | 0 | 0 | 3 | 8 |

**What is left.** Two relays' requests fit in 3.1 s, so a delay of 100 ms that neither sees is enough. A round trip behind every request sees more of those, but not all, and a stall between a FIR's copies makes two requests of one.
We tried that twice. Its extra reports broke two or three other tests of the relay, and we did not keep it. The case with moves stays a known issue.

**Cost.** A second request can be a round trip later. A sender that stops echoing and ignores checks waits 10 s for one, once.

**Test.** `TestAQueueDoesNotBunchKeyframeRequests`, `TestNoStallsBunchOneRelaysRequests` and `TestASenderThatStopsAnsweringIsWaitedForOnce` in internal/relay. `TestNoStallsBunchTwoRelaysRequests` is expected to fail.

**A third attempt,** in 80da7e79. The cause of what is left is that a round trip which starts late says nothing of a stall before it. So we followed every request with one, and counted the spacing from the latest time at which the request can have arrived, less 90 ms.
That left 3 seeds of 600 with moves. But a room that floods its relay then got its keyframes sooner, and forwarded 2.1 times an honest room's packets, where `TestAHostileRoomCostsAboutItsPrice` allows twice. We did not keep it.

**Role.** Relay.
