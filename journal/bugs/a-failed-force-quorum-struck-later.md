# A `force-quorum` that had failed took effect later

**Found by** an independent test of the operator's tools.

**How it showed.** One of the two remaining members died while the command asked for confirmation, so it exited 1. That member came back 20 s later, and the third, with the newest log, 2 s after it.
By then the first two had started from a stale log. The stores refused it, and the cell stayed stopped.

**Cause.** The command had given the first member the new list, and a member kept that for ever.

**Fix.** The command takes the list back when it fails. In case it is killed, a member also drops a list that has not been renewed for 5 s, and the command renews it while it waits.
A second test then paused the member, which read the list from its socket 15 s after the failure. So a list counts only from its first renewal, which follows every member's answer.

**Cost.** The command must keep running until the cold start has begun. One of an older build does not renew, and so cannot force a member of this one.

**Test.** `TestAForcedQuorumThatFailedHasNoLaterEffect` and `TestAForcedListLastsOnlyWhileItsCommandWaits`.

**Role.** Ledger.
