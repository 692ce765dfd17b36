# In the restore runbook the empty cell opened rooms, and announced old numbers with other bytes

**Found by** a tester of the stores, and the audit.

**How it showed.** With a backup in one store's folder and all other folders empty, an old key opened its room's id again. `kiteline recover` then
refused, and advised emptying the only store with data.

**Cause.** The two empty stores joined the new ledger, and outvoted the third.

**Fix.** One objection keeps a ledger that has never had a room [in doubt](a-restored-ledger-was-served.md), however many empty stores vouch, and it stands when its store
falls silent. Each store that speaks gives the others 1 s more. If the store with the backup is not started at all, the cell cannot be told from a new one. So the runbook starts it first,
a new cell [gives other ids](a-key-reopened-a-lost-rooms-id.md), and `kiteline recover` says how to keep the recordings of both.

**Cost.** The first start of a cell takes 1 s longer.

**Test.** `TestEmptyStoresDoNotVouchForAnEmptyLedgerAgainstABackup`, `TestTheRunbooksRestoreACellUnderItsApplication` and `TestABackupThatComesLateIsMergedWithTheNewCell` in `e2e`.

**Role.** Ledger.
