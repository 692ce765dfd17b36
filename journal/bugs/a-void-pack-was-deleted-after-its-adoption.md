# A void pack was deleted after a recovery had built on it

**Found by** a tester of the runbooks.

**How it showed.** On S3 a mixer died between a PUT and its commit. The pack became void, and S3 sat on its DELETE. The ledger was lost, and the recovery ended the feed with that pack's part, which was served. Then the DELETE was carried out, and the recording broke off.

**Cause.** Only the ledger knew that a pack was void, and the deletion could outlive that knowledge. By our reading the same held, on disks too, for a ledger that went back by a moment:
the pack was gone and no longer void, and a mixer that had been cut off could commit it.

**Fix.** A store deletes a void pack only after these steps.

1. It has two stores stamp the ledger, or on S3 saves a stamp of its own there, which a cold start now reads. No copy from before then passes.
2. It reads again that the pack is void, so the ledger has not gone back before the stamp.
3. On S3 it records the pack as void in the bucket. A recovery takes such a pack for gone, and so does the audit. It then repeats the first two steps, so no recovery has begun before the record.

At first the record came before the stamp. A ledger that went back between the two adopted the pack, and a later recovery called it lost.

**Cost.** Void packs stay while fewer than two stores answer. On S3 each batch of them takes three more PUTs and leaves a small object, a recovery makes one more listing for each shelf, and a cold start one more GET for each store.
Format: the objects `absent/WRITER/SEQ-void-HASH` and `stamp-STORE`.

**Test.** `TestALateDeleteTakesNothingThatARecoveryHasFound` in `e2e`, and `TestAVoidPackIsKeptUntilTheSuperblocksShowThat` and `TestAVoidPackIsNotDeletedIfTheLedgerGoesBackFirst` in `internal/store`.

**Role.** Store.
