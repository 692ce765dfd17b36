# One disk could count twice in a drain

**Found by** a tester of the stores, by reading.

**How it showed.** In the test below, a store had taken over another's address, and a third was allowed to stop with one other copy of its packs.

**Cause.** Only writes checked which store had answered.

**Fix.** Every stream to a store checks the name in its certificate.

**Cost.** None.

**Test.** `TestAStoreAtAnothersOldAddressDoesNotCountTwice`.

**Role.** Store.
