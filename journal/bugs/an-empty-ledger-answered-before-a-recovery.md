# Before a recovery, the empty ledger acknowledged deletions and denied saved segments

**Found by** a tester of the stores.

**How it showed.** With the control nodes on empty folders and every store refusing them, a deletion got 200, and the recording was back after
`kiteline recover`. An edge on a new folder gave 404 for a saved segment.

**Cause.** Nodes asked only the stores that the ledger listed. An empty ledger lists none, and a store that refuses it never registers.

**Fix.** A store that refuses a ledger leaves an objection in it, which keeps a ledger that has never had a room [in doubt](a-restored-ledger-was-served.md). If the stores are
down, a ledger that none has joined answers 503 to all that concerns rooms, and its edges do not start to serve.

**Cost.** A cell on disks opens no room until a store has joined.

**Test.** `TestAnEmptyLedgerAnswersNothingBeforeARecovery` in `e2e`.

**Role.** Ledger.
