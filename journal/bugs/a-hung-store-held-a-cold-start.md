# A store with a hung disk held each cold start for 5 s

**Found by** an independent test of the operator's tools.

**How it showed.** With the disk of one store of three hung, a cold start took 6.5 s. With that store dead it took 1.6 s.

**Cause.** The store approves the ledger from memory. The control node then asks it for its last packs, and waited 5 s for that answer, though the store had long known that its disk hangs.

**Fix.** A store whose superblock has waited 3 s for the disk gives the first read of a cold start 100 ms, and otherwise says that its disk hangs. The start then goes on without it, if the others are enough.

A store that refused at once would be simpler. But a frozen file system can still be read, and with another store down the start needs that one.

**What is left.** If that first read comes from the kernel's cache and a later one hangs, the start still waits 5 s.

**Cost.** None.

**Test.** `TestAColdStartWaitsForNoStoreThatKnowsItsReadsToHang` in `internal/recording/recovery`.

**Role.** Ledger.
