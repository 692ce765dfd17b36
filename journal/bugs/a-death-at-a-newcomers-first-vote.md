# A death at a newcomer's first vote stopped the ledger

**Found by** one chance failure of `TestAColdStartFindsANewerListInTheLog`, whose code and the ledger's were those of 0.7.0.

**How it showed.** One of three members was killed and replaced. A second was killed 1.1 s later, within 20 ms of the newcomer's first vote. The newcomer found no leader, stopped for a cold start, and waited for the second member. No write was acknowledged meanwhile, and none was lost.

**Cause.** The replaced member had led. A poll keeps the last status of a node that is not a member for 2 s, so the newcomer saw a leader whose roster lacked the newcomer, took itself for stranded, and stopped in mid-election. That is read from the log and the code; the race itself was not reproduced.

**A wrong guess.** The failure was first taken for the limit of two control nodes that stop together, and the test was made to wait for the electorate. An independent reading showed that the newcomer was in the electorate already, and that the wait closed nothing. The test is as it was.

**Fix.** The roster of a node that is not a member, and whose list is older than the poll's, strands nobody.

**Test.** `TestTheRosterOfAReplacedLeaderStrandsNobody` in ledger/member.

**Role.** Ledger.
