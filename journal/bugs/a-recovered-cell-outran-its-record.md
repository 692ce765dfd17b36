# A recovered cell outran its own record

**Found by** a tester of the runbooks.

**How it showed.** In a unit test, two of three cells were recovered while the third was away, and one got six more edges. When the third was back, the two counted as registrars that had lost no key, so an old key could open a second room.

**Cause.** A recovered cell goes on from the best record of itself that it has met, and the higher version replaced the other whole. The eras of the new record also used those of the old one again.

**Fix.** The version still chooses a record's addresses. What two records say of keys is joined, by whichever cell has both:

- If they are of different ledgers, the cell is not intact for any era that the loser's directory had reached, and a new era begins.
- The turns, and the era from which the cell is intact, only rise. The registries and namings of a recovered cell only grow. So no later write of its own undoes the join.
- A recovery raises the cell's turns to its lineage, which is a date, also if it has met no record of itself. So a claim to hold a registry's keys is never taken for another registry.

The join needs no order of the lineages, which a wrong clock could upset, and no word from the recovered cell, which may be down again.

**Cost.** A cell that comes back with an old record may cause one more handover, and so does a recovered cell that joins a service for the first time. No format changes.

**Test.** `TestCellsThatAreRecoveredWhileAThirdIsAwayAreNotTakenForIntact`, and `TestNoRecoveredCellCountsForKeysThatItHasLost`, which fails without either the join or the date.

**Role.** Control.
