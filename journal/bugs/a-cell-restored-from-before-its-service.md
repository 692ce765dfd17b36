# A cell that is restored from before its service takes keys alone

**Found by** a tester of the runbooks.

**How it showed.** `main` was backed up while it was alone. A second cell joined, and a key opened a room there. `main` lost every disk, and was recovered from the backup while it was cut off. The key opened a second room.

**Cause.** The backup, the flags and the silence of the network are exactly those of a cell that has always been alone, which must take keys. So only the operator can tell it, or another cell, which polls it twice a second at its old addresses.

**Fix.** The proof below assumes equal flags in both histories, so the second history now needs the flag. While a cell that had rooms when it was alone has a control node with no `--peer` in another cell, no key opens a room in
any other. If it is restored, no key then has a room that has outlived it. With the flag, a restored cell waits for its peer. `kiteline up` gives the flag.

| option | why not |
|---|---|
| A cell without the flag accepts no peer. | Every documented way of adding a second cell would fail, and the first cell would have to restart, and wait, before the second exists. |
| A recovery needs the word that the cell is alone. | It burdens every lone cell, and misses a restore of all the disks. |
| The rule covers cells that never had a room while alone, too. | Their backups of that time hold nothing. To start one from those without `--peer` is to start a new service, which nothing can prevent. |

**Cost.** Until the flag is given, keyed openings, which are all of our own clients', fill the first cell before they are sent on. The log says so. A `--peer` that is another name of the cell's own node passes for another cell's.

**Test.** `TestAFirstCellFromABackupOlderThanItsServiceOpensNoSecondRoom`.

## An attempt to cover every cell

One case is open: a first cell that had no room while it was alone, has no `--peer`, starts again on empty disks, and is reached by no other cell.

- **`kiteline recover` demands `--peer` or `--alone`.** That cannot help, since such a cell starts with no recovery.
- **The rule holds for every cell with no `--peer`.** This was built. It deletes `served_alone`, and `TestAFirstCellFromABackupOlderThanItsFirstRoomOpensNoSecondRoom` then shows no second room.
  But a service whose cells were started together then puts all keyed openings in its first cell: 24 of 24 in `TestAnyCellAnswersForAnyRoomAndOutlivesAnother`. The first cell cannot have the flag at its first start, since it would wait for its peer.
  So every such service that works today, the lab's and the audit's among them, would lose the other cells' capacity for keys until its first control nodes were restarted. The change was undone.

## What cannot be had

Take one backup of a lone `main`, and two histories after it. In the first no cell ever joins. In the second one does, and a key opens a room there. In both, every disk of `main` is lost, and it is recovered from the backup
with the same flags, while no other cell reaches it. Whatever `main` wrote when it met the other was on those disks. So it has the same disks, flags and input in both, for as long as the cut lasts, and answers that key alike.
If it takes the key after any finite wait, the second history has two rooms. If it never does, no lone cell can be restored. Only the operator knows which history it is, and `--peer` is that word.
A lone cell that is restored has the same loss: a key from after its backup opens another room, unless the real disks turn up.

A wait for the others' polls would help only where they come. We tried that case without one: the application repeated the key at all three control nodes every 20 ms through the recovery, with no cut. In nine runs of nine it got the first room, so we added no wait.

**Role.** Control.
