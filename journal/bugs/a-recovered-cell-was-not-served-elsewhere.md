# After a recovery, no other cell's edge served the cell's recordings

**Found by** a tester of the operator's tools.

**How it showed.** Every node was ready, and the other cells answered 503 for its recordings until its edges were restarted.

**Cause.** An edge that restarted first read the directory of the empty cell that the ledger had been, and served other cells under that id for good.

**Fix.** The id comes from the edge's stamp, and the edge waits for a directory that is its own cell's.

**Cost.** A new edge is ready only once a control node has written the directory.

**Test.** e2e `TestAnotherCellsEdgeServesARecoveredCell`.

**Role.** Edge.
