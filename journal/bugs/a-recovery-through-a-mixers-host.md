# A recovery through a mixer's host of S3 leaves the cell waiting

**Found by** a third tester of the cells, in [the list of the bucket's hosts](a-replica-passed-for-the-bucket.md).

**How it shows.** The control nodes reach the bucket at one host, and the other nodes at another. The ledger is lost, and `kiteline recover` is given the second host. It says that the nodes rejoin by themselves,
and none does: the control nodes say that their `--s3` may be a replica. Format 3 rejoins, and so does this one after a recovery through a control node's host.

**Cause.** The rebuilt ledger lists only the recovery's host. A node with another asks the control nodes and the registered nodes to read its probe. Those that could read it are not registered,
since they first wait for a control node's clock.

**Not fixed.** No fix has been tried. `kiteline recover --same-bucket` with a control node's `--s3` lets the cell start, with nothing lost.

**Test.** `TestACellStartsAfterARecoveryThroughItsMixersHost` in `e2e`, which is expected to fail.
