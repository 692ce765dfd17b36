# A cold start waited for one full disk

**Found by** a tester of the ledger.

**How it showed.** After a power cut the last leader's disk was full, and its reserves were gone. The other two waited until space was freed on it.

**Cause.** Only the holder of the freshest log could start the ledger, and it had to copy that log on its own disk.

**Fix.** Reading needs no space. The full member serves its folder on its peer port, and the first member with space starts from a copy, under the same checks.

**Cost.** That member needs space for one more copy of the folder during the start.

**Test.** `TestAColdStartBorrowsTheFreshestLogFromAFullDisk`.

**Role.** Ledger.
