# A recovery shut out the empty stores that it had used

**Found by** an independent test of the operator's tools.

**How it showed.** Control nodes came back on restored folders, and stores at new addresses: one on the backup, and two empty. `recover` succeeded, both empty stores exited, and no room could open.

**Cause.** A regression of [the check of names](a-namesake-displaced-a-store.md). The recovery writes its catalog to every store, and kept the restored records. So each store now held packs, at another address and on another disk than its record gave.

**Fix.** The operator has named these stores as the cell's. The recovery gives each one's record the address at which it answered, and drops the disk's id, which the store sets again when it registers.

**Options.** Not counting the catalog as packs would still refuse a store that was replaced after the ledger's copy was made.

**Cost.** One read and at most one write of the ledger for each store.

**Test.** `TestAStoreThatARecoveryHasReadKeepsItsNameOnANewMachine` in internal/recording/recovery.

**Role.** Store.
