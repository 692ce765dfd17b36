# After an outage of two stores, the third could never be drained

**Found by** a tester of the stores.

**How it showed.** A deletion, or a move to the catalog, failed while two stores were down. With all well again, the third store's drain waited for ever for one pack.

**Cause.** Those writers were enrolled only by their first success, and nobody copies or collects the packs of a writer that the ledger does not list. The drain demanded two copies of every file.

**Fix.** Both writers are enrolled before their first pack, so a failed one is collected. A drain passes over the packs that the ledger does not keep, which older builds may have left.

**Cost.** One more write to the ledger for each move to the catalog.

**Test.** `TestADrainDoesNotWaitForPacksThatTheLedgerDoesNotKeep`, and e2e `TestAFailedDeletionIsFinishedAndHoldsUpNoDrain`.

**Role.** Store.
