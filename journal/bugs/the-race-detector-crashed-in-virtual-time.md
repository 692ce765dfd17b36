# The race detector crashed in virtual time

**Found by** a run of `make test`.

**How it showed.** The edge's tests ended with a segmentation fault in the detector's own code, on the scheduler's stack, during `TestTheDeathOfAnUpstreamEdgeDelaysAPartByLessThanAPlayerWaits`.

**Cause.** It is in Go's runtime, and we did not trace it further. It had shown before, when several threads fired many timers at once in virtual time. Only the tests that had met it ran on one thread.

**Fix.** Every test of the edge that has an origin runs on one thread. No limit, timing or workload has changed.

**Cost.** Those tests take longer, beside others that take longer still.

**Test.** None of its own: the crash is rare, and is not the product's.

**Role.** Tests.
