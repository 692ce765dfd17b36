# A store with the only copies of a show was drained and removed

**Found by** an independent test of the operator's tools.

**How it showed.** After a restore from a backup, a real store turned up with a later show. Its drain ended, and `node remove` succeeded, which tells the operator that the disk may go.

**Cause.** Both ask whether the packs that the ledger knows are on other stores. The ledger knew none of these.

**Fix.** After a recovery, a drain waits until the store has compared its disk with the ledger, and while the disk holds more. `node remove` reads the note that the store leaves in the ledger. A second recovery clears that, and so does a start on an empty disk, which is the way out if the disk is lost.

**Cost.** Such a store must be stopped by a signal. One that is killed before its first comparison leaves no note, and can still be removed.

**Test.** `TestAStoreWithAShowThatNoRecoveryFoundDoesNotFinishItsDrain` in internal/store, and `TestAStoreWithAShowThatNoRecoveryFoundIsNotRemoved` in internal/control.
