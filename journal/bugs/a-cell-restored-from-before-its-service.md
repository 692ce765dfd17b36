# A cell that is restored from before its service takes keys alone

**Found by** a tester of the runbooks. It is open.

**How it showed.** `main` was backed up while it was alone. A second cell joined, and a key opened a room there. `main` lost every disk, and was recovered from the backup while it was cut off. The key opened a second room.

**Cause.** The backup, the flags and the silence of the network are exactly those of a cell that has always been alone, which must take keys. So only the operator can tell it, or another cell, which polls it twice a second at its old addresses.

**Fix.** None in the code. With `--peer` the restored cell refused the key while it was cut off, and then gave the first room. The runbook now asks for that.

**Test.** `TestAFirstCellFromABackupOlderThanItsServiceOpensNoSecondRoom`, which is expected to fail.
