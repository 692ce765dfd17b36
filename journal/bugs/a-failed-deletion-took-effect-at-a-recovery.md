# A deletion that had failed erased the recording at a recovery

**Found by** a tester of the stores.

**How it showed.** `DELETE` gave 503 while two stores were down. The recording played on for as long as the ledger lived, and `recover` then erased it.

**Cause.** The tombstone had reached one store, and a recovery believes any. The ledger knew nothing of it.

**Fix.** A deletion is noted in the ledger before its tombstone is written, and the first store that is up finishes any that stays noted for a round. So the request takes effect as soon as the stores are back, and its error says so. A stray tombstone that an older build left cannot be told from a real one, and still counts.

**Cost.** One more write to the ledger for each deletion, and a new key, `deleting/ROOM`. The retention deletes 50 rooms at a time, and not 100.

**Test.** e2e `TestAFailedDeletionIsFinishedAndHoldsUpNoDrain`. It demands that the deletion is finished, where the first reproduction allowed either outcome.

**Role.** Control.
