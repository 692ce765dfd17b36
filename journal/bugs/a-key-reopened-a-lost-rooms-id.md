# After a recovery from a backup, a key reopened a lost room's id

**Found by** a tester of the stores.

**How it showed.** A room was opened after the backup. After the recovery its key gave the same id, five numbers were announced with other bytes, and the old tokens
worked in the new room. When the real stores turned up, a second recovery silently replaced the first show by the second.

**Cause.** Ids followed from the key and the cell's secret alone, and a rebuilt ledger knew only the ids in the backup.

**Fix.** Each new or rebuilt ledger draws a random salt for its ids, so it cannot give an id that a lost one gave. A ledger of an older format keeps the salt that it has.

**Cost.** Format: the salt's key holds a list. Each recovery adds one lookup in the catalog to every opening (not measured).

**Test.** `TestAKeyFromAfterTheBackupDoesNotReopenItsRoomsID` in `e2e`.

**Role.** Control.
