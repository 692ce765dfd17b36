# `kiteline recover` with a typo in `--s3` replaced the catalog by an empty one

**Found by** a tester of the ledger.

**How it showed.** On a restored ledger whose recordings were all in the catalog, the command found no packs, rebuilt the ledger for the wrong bucket, and exited with 0. It could not be run again.

**Cause.** A disputed ledger had just become a reason to run, also with no stamp at hand. Only the heads in the ledger were checked against the packs, and not its catalog.

**Fix.** A catalog whose root is not among the packs counts as a loss, and needs `--force`.

**Cost.** None.

**Test.** `TestARecoveryFromTheWrongPacksChangesNothing` in `internal/recording/recovery`.

**Role.** Store.
