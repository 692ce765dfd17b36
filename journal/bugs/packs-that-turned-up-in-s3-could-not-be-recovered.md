# Packs that turned up in S3 could not be recovered

**Found by** reading the code.

**How it showed.** After a cell had gone on from a replica, packs that were copied from the real bucket were ignored, and `kiteline recover` would find nothing to recover.

**Cause.** A second recovery needs a store's word that there is more, and only stores with disks looked.

**Fix.** The same check runs on a bucket: for packs of unlisted writers, past a closed writer's last, or recorded as absent. It is repeated, since objects are copied while the stores run.

**Cost.** In a cell that was ever recovered, each store lists for at most a hundredth of the time.

**Test.** `TestPacksThatTurnUpInABucketAfterARecoveryAskForAnother` in internal/store, and e2e `TestAShowThatIsCopiedToTheReplicaAfterARecoveryComesBackInAnother`.

**Role.** Store.
