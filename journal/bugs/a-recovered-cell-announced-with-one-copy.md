# A recovered cell of three stores announced parts that were on one disk

**Found by** a tester of the operator's tools.

**How it showed.** After a recovery on new control machines the stores rejoined one by one. A room that was opened after the first lost 6 of 6 segments with that disk.

**Cause.** A cell that lists one store makes do with one copy, and a rebuilt ledger listed only those that had rejoined.

**Fix.** `kiteline recover` lists every store that it has read, as down.

**Cost.** A store that was started only for a recovery must be taken out by `kiteline node remove`.

**Test.** `TestARecoveredCellAnnouncesNothingWithOneStoreOfThree` in `e2e`.

**Role.** Store.
