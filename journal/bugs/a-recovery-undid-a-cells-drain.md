# A recovery on restored disks undid a cell's drain

**Found by** a second tester of the cells.

**How it showed.** A draining cell's control disks were backed up, and `cell undrain` was acknowledged. The cell was recovered on the backup, and was draining again in the whole service.
A drain was undone likewise, if an edge was added before the cell reached another.

**Cause.** A recovery kept a restored ledger's directory. The cell then raised the version of its old record before it had met the service's, and tied with it or won.

**Fix.** A restored directory counts for no more than a stamp's: it gives names, states and addresses, and the service's records replace them. The stamp and the recalled directory keep the version of the cell's own record,
so a drain or an undrain that the service has not heard of is written again on top of the service's record. That holds on empty folders too.

At first a cell that was alone kept its restored directory, and a tester of the runbooks lost a drain so. It now takes its state from the stamps if theirs is later.

That tester also had two recovered cells meet first, and a third bring an old record later. So a cell keeps its own state against any older record of itself, whenever that comes, and takes only the rest, such as its registrars.
At first every record counted as older after the first meeting, which undid a drain that came after a backup. Versions cannot order those: a restored cell that got a few more edges outran the record with the drain.
So a record says when its state was set. No cell takes a record with an earlier state than it knows, and a cell that hears of a later state of its own writes that again.

**Cost.** Availability: as on empty folders, the cell cannot be drained or undrained until it has met another. Format: that version, and that time. A change after a restore must be later by the wall clocks than one that the cell has yet to hear of.

**Test.** `TestARecoveryOnRestoredDisksKeepsAnUndrain` in `e2e`, `TestARecoveredCellEndsInItsLatestState`, `TestALoneCellIsRecoveredInItsLatestState`, `TestACellThatWasAwayUndoesNoDrainOfARecoveredOne`, `TestACellThatIsRestoredFromABackupTakesALaterDrain`, `TestARestoredCellOutrunsNoLaterDrain` and `TestAChangeAfterARecoveryOutranksThoseBeforeIt`.

The same order by versions let a recovered cell [outrun what its record said of its keys](a-recovered-cell-outran-its-record.md).

**Role.** Ledger.
