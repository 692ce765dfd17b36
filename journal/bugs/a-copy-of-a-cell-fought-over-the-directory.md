# A copy of a cell fought the original over the directory

**Found by** a review of the fault tests.

**How it showed.** It was read, and then shown in a unit test: a copy of a cell's disks, started with the service's secret, replaced the original's addresses in the other cells' directories.

**Cause.** The copy has the cell's ID, and any node with that ID could write its record.

**Fix.** While a cell answers at its listed addresses, an exchange from any other address is refused. A copy that comes while the original is unreachable is still taken for it: nothing tells that from a cell that has moved.

**Cost.** Format: an exchange names its caller.

**Test.** `TestACopyOfACellDoesNotDisplaceIt`, and `TestACopyOfAnUnreachableCellDoesNotDisplaceIt`, which is expected to fail.
