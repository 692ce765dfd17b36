# Two stores that were drained together waited for each other

**Found by** a tester of the operator's tools, by reading.

**How it showed.** Both drains of a cell of three were accepted, and neither store could ever stop.

**Cause.** Each needs its packs on two others that are up.

**Fix.** A drain is refused as unsafe if, with those under way, it leaves too few stores. That counts a drained store which is silent, as a second tester of the stores showed that it must.

**Cost.** None.

**Test.** e2e `TestASecondStoreOfThreeIsNotDrainedBesideTheFirst`.

**Role.** Store.
