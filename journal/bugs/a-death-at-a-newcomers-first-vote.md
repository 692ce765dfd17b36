# A death at a newcomer's first vote stopped the ledger

**Found by** one chance failure of `TestAColdStartFindsANewerListInTheLog`, whose code and the ledger's were those of 0.7.0.

**How it showed.** One of three members was killed and replaced. A second was killed 1.1 s later, within 20 ms of the newcomer's first vote. The newcomer found no leader, stopped for a cold start, and waited for the second member. No write was acknowledged meanwhile, and none was lost.

**Cause.** It is not proved. By the log, the newcomer served clients before its promotion had reached the remaining member and the stored electorate. That leaves the case of [two control nodes that stop together](../../docs/limits.md#two-control-nodes-that-stop-at-the-same-moment-must-both-come-back).

**What changed.** Only the test's set-up, which now waits until the electorate has the newcomer. That test is about a later cold start, and demands the same of it. The window itself is open, and has no test of its own. `TestNoAcknowledgedWriteIsLostWhileMembersAreReplaced` kills nodes at random moments of a replacement, and judges safety.
