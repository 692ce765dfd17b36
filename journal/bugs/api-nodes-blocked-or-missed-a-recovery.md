# API nodes blocked a recovery, or missed it

**Found by** an independent test of the operator's tools.

**How it showed.** A member was demoted, and ran on as an API node. When the members later lost their disks, they would not start afresh, so `kiteline recover` could not run.
An API node that had never been a member let the recovery through, but then refused the rebuilt ledger until its folder was emptied.

**Cause.** The demoted node kept its old log, and empty members wait while any node has the log of a cell that they belong to.
And every control node's superblock said that its disk may hold a log, which only the operator may discard.

**Fix.** Each time that an API node has written to the ledger, which shows that the ledger descends from its disk, it has its member delete any old log. A member that is admitted does so on the same evidence.
Once the log is gone, the superblock says so, and the node follows a recovery as an edge does.

**Cost.** A demoted node's disk is no longer an old copy of the ledger. A node that was drained and removed keeps its log, as before.

**Test.** `TestAPINodesNeitherBlockNorMissARecovery` in `e2e`.

**Role.** Ledger.
