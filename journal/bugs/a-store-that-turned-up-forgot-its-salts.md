# A store that turned up forgot its salts

**Found by** a tester of the runbooks.

**How it showed.** A cell was recovered from a backup that was older than its previous recovery. The real stores turned up, and a further recovery brought their rooms back. The key of one then opened a second room.

**Cause.** Only those stores' stamps had the salt of that lineage. They replaced it by the rebuilt ledger's as they rejoined, before the further recovery could read it.

**Fix.** A stamp keeps its own salts behind the ledger's, up to the 48 that it has space for.

**Cost.** None.

**Test.** `TestASuperblockKeepsASaltThatARecoveredLedgerLacks` in `internal/ledger`.

**Role.** Ledger.
