# A backup without its superblock joined a new cell in silence

**Found by** an independent test of the operator's tools.

**How it showed.** A restored store's `stamp` was damaged, so it exited, and the other nodes formed a new cell and opened a room. The operator deleted the file, as the store's message offers. The store was ready, the old recording was not found, and `kiteline recover` saw nothing to recover. The store could then be drained and removed with the only copies.

**Cause.** A store compared its disk with the ledger only in a cell that had been recovered.

**Fix.** It also does if its folder has packs and no superblock. It then asks for a recovery, and can be neither drained nor removed. The ledger's note of that outlasts a restart.
To compare in every cell was weighed. A cold start from old disks can leave packs of a writer that the ledger never listed, and no recovery should be demanded for those.

**What is left.** A store that dies between saving its new superblock and writing that note forgets where its packs came from. On S3 nothing has changed.

**Test.** `TestADiskThatComesWithPacksAndNoSuperblockIsComparedThoughNoRecoveryWasRun` in internal/store.

**Role.** Store.
