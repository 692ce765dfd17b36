# A recovery took the bucket of another cell

**Found by** an independent test of the operator's tools. An earlier audit had noted the twin on disks.

**How it showed.** A second cell was given a serving cell's `--s3` by mistake. Its nodes said to run `kiteline recover`, and the command succeeded without `--force`. The bucket then had two ledgers.
The new one took the live rooms for ended, and its retention erased all five segments that were checked of a room that was still live. On disks, the command took another cell's stores whenever that cell's ledger was down.

**Cause.** The check for another running ledger asked only stores. On S3 the control nodes' probe stood in for it, which shows only that they have the bucket. Nothing at all showed whose the packs were.

**Fix.** [One rule](../whose-packs-a-recovery-takes.md) holds for every source whose superblock refuses the ledger. No ledger may run on it, and it must be shown to be meant for this one. `--force` overrides neither.

**Cost.** A recovery on S3 halts the ledger for 6 s before it reads, where it was 3 s. A recovery under a new secret on S3 needs `--cell-id`. So does one in doubt of the cell, before any store has the new `--join`.
Format: the bucket's shared superblock has a seal, which older builds skip.

**Test.** `TestARecoveryLeavesTheBucketOfAnotherCellAlone` and `TestARecoveryLeavesTheStoresOfAnotherCellAloneWhileItsLedgerIsDown` in `e2e`.
`TestARecoveryRefusesTheStoresOfAnotherCellWhoseLedgerIsDown`, `TestOnlyARunningLedgerMovesTheMarkOfABucket` and `TestARunningLedgerIsSeenThroughAnyStallOfItsSuperblocksWrites` in `internal/recording/recovery`.

**Role.** Operation.
