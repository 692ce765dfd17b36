# A copy of a cell fought the original over the directory

**Found by** a review of the fault tests.

**How it showed.** It was read, and then shown in a unit test: a copy of a cell's disks, started with the service's secret, replaced the original's addresses in the other cells' directories.

**Cause.** The copy has the cell's ID, and any node with that ID could write its record.

**Fix.** An exchange is refused unless it comes from an address that the cell has listed. At first that held only while the original answered, so a copy that came in an outage
was still taken for it. A copy has all that the cell has, so no proof tells it from a cell that has moved, and the operator must: `kiteline cell add` with the new address.
A cell that moves one control node at a time needs nothing, since a listed node tells of the next. A node writes its cell's addresses only once they include its own.

**Cost.** Availability: a cell whose control nodes all get new addresses at once, as in a recovery on new machines, is unreachable for the others until that command.
Its log says so. Format: an exchange names its caller, and says whether the operator asked for it.

**Test.** `TestACopyOfACellDoesNotDisplaceIt`, `TestACopyOfAnUnreachableCellDoesNotDisplaceIt`, and `TestACellAtNewAddressesWaitsForTheOperator` in `e2e`.

**Role.** Control.
