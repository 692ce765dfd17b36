# The webhook was never told that a recovery had ended a room

**Found by** a tester of the clients.

**How it showed.** A room was live when the control disks were lost. `kiteline recover` ended it, and the receiver never heard of an end.

**Cause.** Control tells only of rooms that have seats in the ledger, and a rebuilt ledger has none.

**Fix.** The recovery lists the rooms that were live, and those that had ended in the hour for which a delivery is retried. The list counts
only under the new lineage, so a recovery that fails ends nothing. The first control node tells each as a `state` that has ended. Its
version is 2^53 - 1, so a receiver that skips the versions that it has seen needs no new rule. Events that had not been delivered were only
in the lost ledger.

**Cost.** After a recovery a receiver may hear of an end for the second time, for each room of the last hour.

**Test.** `TestTheWebhookIsToldOfARoomThatARecoveryEnded` in e2e.

**Role.** Control.
