# Answers to a relay's own NACKs used up the sender's rate limit

**Found by** an independent test of the clients.

**How it showed.** An uplink dropped everything for 0.8 s, and then held its packets for 1 s. Up to 27 later pictures were saved nowhere.

**Cause.** The relay asks for each gap three times in an RTT. The link then delivered thousands of copies, which emptied the bucket ahead of the new packets.

**Fix.** Copies of packets that the relay has may use a quarter of the limit. Further ones are dropped, and count against neither the limit nor the room's allowance.

| weighed | why not |
|---|---|
| No NACKs while nothing arrives | Repair would be slower after a short outage, and a trickling link would still collect copies. |
| Credit for each NACK | A sender could raise its own limit by leaving gaps. |

**Cost.** One comparison of sequence numbers for each packet. `BenchmarkRoom` with six speakers, run alternately on a busy machine, took 5343, 4029 and 4452 µs/s before, and 4907, 4995 and 4458 after. That is within the noise.

**Test.** `TestAnswersToOurNACKsCostNoFreshMedia`.

**Role.** Relay.
