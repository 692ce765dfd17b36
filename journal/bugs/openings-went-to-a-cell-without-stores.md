# New rooms went to a cell whose stores were down

**Found by** a second tester of control.

**How it showed.** With two of one cell's stores down, openings that were sent there failed for the whole outage, though the other cell had space.

**Cause.** An opening needs two stores, but the cell went on telling the others that it had space.

**Fix.** It tells them that it has none. A key that is already bound to it gets `instead` with its refusal.

**Cost.** None measured.

**Test.** `TestRoomsOpenWhileAnotherCellsStoresAreDown`.

**Role.** Control.
