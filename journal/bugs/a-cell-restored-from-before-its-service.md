# A cell that is restored from before its service takes keys alone

**Found by** a tester of the runbooks. It is open.

**How it showed.** `main` was backed up while it was alone. A second cell joined, and a key opened a room there. `main` lost every disk, and was recovered from the backup while it was cut off. The key opened a second room.

**Cause.** The backup, the flags and the silence of the network are exactly those of a cell that has always been alone, which must take keys. So only the operator can tell it, or another cell, which polls it twice a second at its old addresses.

**Fix.** None in the code. With `--peer` the restored cell refused the key while it was cut off, and then gave the first room. The runbook now asks for that.

**Test.** `TestAFirstCellFromABackupOlderThanItsServiceOpensNoSecondRoom`, which is expected to fail.

## What cannot be had

Take one backup of a lone `main`, and two histories after it. In the first no cell ever joins. In the second one does, and a key opens a room there. In both, every disk of `main` is lost, and it is recovered from the backup
with the same flags, while no other cell reaches it. Whatever `main` wrote when it met the other was on those disks. So it has the same disks, flags and input in both, for as long as the cut lasts, and answers that key alike.
If it takes the key after any finite wait, the second history has two rooms. If it never does, no lone cell can be restored. Only the operator knows which history it is, and `--peer` is that word.
A lone cell that is restored has the same loss: a key from after its backup opens another room, unless the real disks turn up.

A wait for the others' polls would help only where they come. We tried that case without one: the application repeated the key at all three control nodes every 20 ms through the recovery, with no cut. In nine runs of nine it got the first room, so we added no wait.
