# A store with the only copies of a show was drained and removed

**Found by** an independent test of the operator's tools.

**How it showed.** After a restore from a backup, a real store turned up with a later show. Its drain ended, and `node remove` succeeded, which tells the operator that the disk may go.

**Cause.** Both ask whether the packs that the ledger knows are on other stores. The ledger knew none of these.

**Fix.** After a recovery, a drain waits until the store has compared its disk with the ledger, and while the disk holds more. `node remove` reads the note that the store leaves in the ledger. A second recovery clears that, and so does a start on an empty disk, which is the way out if the disk is lost.
At first, a store that was killed before its comparison left no note, and could still be removed. So one with packs now leaves another note before it registers, which the comparison clears. The first note would not do for that, since `recover` takes it as a reason to end all rooms.

**Cost.** Such a store must be stopped by a signal. In a recovered cell, each start of a store takes one more write, and one whose disk dies in its first seconds must be started once on an empty one before it can be removed.

**Test.** `TestAStoreWithAShowThatNoRecoveryFoundDoesNotFinishItsDrain` in internal/store, and `TestAStoreWithAShowThatNoRecoveryFoundIsNotRemoved` and `TestAStoreThatDiedBeforeItsComparisonWithARecoveryIsNotRemoved` in internal/control.

**Role.** Control.
