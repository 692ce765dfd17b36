# `kiteline recover` went on without two stores, and without `--force`

**Found by** a tester of the stores.

**How it showed.** With one store wiped and one absent, the command printed a warning and exited with 0. An ended room was missing, and a deletion was undone.
By reading, it did the same if `--store` named too few stores, or if one backup was restored for a cell of five.

**Cause.** Only stores that were named and silent counted. An empty ledger does not know how many there are.

**Fix.** Stamps hold the number of stores. Absent, unnamed and empty ones all count, and two need `--force`, unless both are empty: that is how a backup is restored. Three always do.
A writer's list of missing packs is bounded, so such a recovery cannot pass etcd's limit on a value. An old disk still counts as a good one, but [the real one says so](stores-that-turned-up-were-adopted-silently.md) when it turns up.

**Cost.** None.

**Test.** `TestARecoveryWithoutTwoStoresNeedsForce` in `e2e`, and `TestTheBackupsOfALargerCellMustCoverItsPacks` in `internal/recording/recovery`.

**Role.** Store.
