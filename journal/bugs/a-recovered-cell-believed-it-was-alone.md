# A recovered first cell believed that it was alone

**Found by** a tester of the operator's tools.

**How it showed.** After `kiteline recover`, and until another cell polled it, `main` gave 404 for the other's live feeds and rooms. If the other had been retired, every old key opened a second room.

**Cause.** The directory was only in the ledger, and the first cell has no `--peer` to tell it of a service.

**Fix.** Stamps keep the cell's name and state, and the ids and addresses of as many other cells as fit. A recovery writes them as a directory with no versions, so the other cells are listed, as unreachable
until they answer, and their records win. A key is looked up under both forms of id for every earlier lineage.

**Cost.** Format: up to 1,000 bytes more in a stamp. Until a recovered cell has met another or removed them, its keys and its own drain are `unavailable`.

**Test.** `TestARecoveredFirstCellDoesNotDenyItsService`, `TestASuperblockRemembersItsCellAndSomeOthersOfAnyService`.

**Role.** Ledger.
