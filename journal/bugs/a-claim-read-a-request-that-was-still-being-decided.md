# A claim read a request that was still being decided

**Found by** a soak of the new package tests, in which `TestAPlainGuestsClaimedTokenGivesTheRoleThatTheirClientGetsLater` failed 1 run of 10 under the race detector.

**Cause.** A request belongs to the batcher until that has answered it. If the client gives up first, `submit` returns a refusal while the batcher may still write the request.
The handler of a claim built its token from the request's seats before it looked at the refusal. That token was thrown away, so nobody got a wrong one, but the read was a data race.

**Fix.** The handler returns at a refusal. The other callers of `submit` read nothing from a request that was refused.

**Cost.** None.

**Test.** That test, under the race detector. It failed 8 runs of 75 before, and 0 of 75 after. No test forces the race in every run.

**Role.** Control.
