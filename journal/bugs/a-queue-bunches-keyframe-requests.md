# A queue bunches keyframe requests

**Open.**

**Found by** the runs [across machines](../many-machines.md).

**How it shows.** The way down stands still for seconds, and then delivers all that it held. Requests that the relay made 1.55 s apart arrive together.

**Cause.** The relay lengthens the spacing by the queue that echoes show, and no echo comes while the path stands still.

**The attempt.** A sender report and an ICE check followed each request. The next request waited until either had been answered, and counted from when that came out of the queue.
With PLI, 300 seeds of stalls and moves then had no four requests in 3 s. With FIR they still did, most likely because a stall that begins between a FIR's copies makes two requests of one.
Three other tests of the relay failed too, and we did not keep it. To send a FIR only once [costs unmutes on lossy links](../keyframe-requests.md).

**Test.** `TestAQueueDoesNotBunchKeyframeRequests` in internal/relay, which is expected to fail.
