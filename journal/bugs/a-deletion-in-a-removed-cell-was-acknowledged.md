# A deletion in a removed cell was acknowledged

**Found by** a tester of the operator's tools.

**How it showed.** Deleting a recording of a removed cell got 200 `deleted: false`. The cell's own edges went on serving it, and so did all once it was added back.

**Cause.** The node looked in its own catalog, and took an unknown room for one that an earlier try had deleted.

**Fix.** The deletion is `forbidden` if a removed cell may have the room, and the reason says where to delete it.

**Cost.** None.

**Test.** `TestADeletionInARemovedCellIsNotAcknowledged`.

**Role.** Control.
