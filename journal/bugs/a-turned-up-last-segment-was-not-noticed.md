# Stores that turned up with a last segment did not ask for a recovery

**Found by** an independent test of the operator's tools.

**How it showed.** A cell was recovered from a store that had died 0.4 s before the others. Those turned up, were ready, and could be drained and removed, while an announced segment that only they held was a 404.

**Cause.** They compared only checkpoints with the ledger, and a room's last announced part is only in a proposal.

**Fix.** A proposal counts as a checkpoint does.

**Cost.** A store that missed a recovery also asks for another if it alone holds a further segment that was never committed. It cannot tell.

**Test.** `TestAStoreWithALastSegmentABanOrAHostThatNoRecoveryFoundAsksForAnother`.

**Role.** Store.
