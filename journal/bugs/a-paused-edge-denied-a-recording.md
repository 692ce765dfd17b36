# An edge that had been paused denied a recording

**Found by** a tester of the clients.

**How it showed.** Viewers waited at an edge that was paused while their room ended and moved to the catalog. All got `404 there is no such room`.

**Cause.** A waiter took a head that had left the ledger for a room that does not exist.

**Fix.** It looks in the catalog, as a new request does. A head is also trusted from when it was asked for, and not from when the answer was read, which a pause can make much later.

**Cost.** None.

**Test.** `TestAWaitingViewerIsNotDeniedARecordingThatMovedToTheCatalog`.

**Role.** Edge.
