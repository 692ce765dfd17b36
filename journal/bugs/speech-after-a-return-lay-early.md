# Speech after a return from the standby lay seconds early

**Found by** an independent test of the core, with a model of a browser that sends no abs-capture-time.

**How it showed.** A guest moved to the standby in a stall, and returned as it ended. Their first 0.15 to 0.6 s were saved early by the time away, in 10 of 10 rooms.

**Cause.** The timestamps had stood still, and the primary had heard nothing meanwhile. So the packets are those that a longer backlog would have, until a report and a round trip show the slip.

**Still open.** No fix was built. Holding each backlog's end for a report would cover it, but would delay listeners after every stall.

**Test.** `TestSpeechAfterAReturnAtTheEndOfAStallLiesInItsPlace` is expected to fail.
