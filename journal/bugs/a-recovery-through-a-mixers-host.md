# A recovery through a mixer's host of S3 left the cell waiting

**Found by** a third tester of the cells, in [the list of the bucket's hosts](a-replica-passed-for-the-bucket.md).

**How it showed.** The control nodes reach the bucket at one host, and the other nodes at another. The ledger is lost, and `kiteline recover` is given the second host. It says that the nodes rejoin by themselves,
and none does: the control nodes say that their `--s3` may be a replica. Format 3 rejoins, and so does this one after a recovery through a control node's host.

**Cause.** The rebuilt ledger lists only the recovery's host. A node with another asks the control nodes and the registered nodes to read its probe. Those that could read it are not registered,
since they first wait for a control node's clock.

**Fix.** Those who have the bucket at a listed host ask each control node for a probe, read it, and list its host. The recovery does that first, and writes those hosts with the new ledger, so its own may be one that no node uses.
So does any node that has waited a second for the control nodes, for a recovery that was given `--etcd` and no `--join`. Each reader gives up on a host after one miss.

At first the recovery probed as it waited for the restarts. The control nodes' cold start then came first, and waited for a listed host.

To list no host after a recovery would have been simpler. But the first control node could then name a replica, and the mixers' probes might reach it in time.

**Cost.** A route, and an object `stamp-probe-CONTROL-for-READER` for each pair.

**Test.** `TestACellStartsAfterARecoveryThroughItsMixersHost` and `TestACellStartsAfterARecoveryThroughAHostThatNoNodeUses` in `e2e`.

**Role.** Store.
