# A cell that had not joined its service denied the others' rooms

**Found by** a tester of control.

**How it showed.** A new cell started while its `--peer` was down. It gave 404 for live rooms, an empty list of rooms, and `deleted: false` for a recording that stayed.

**Cause.** Only openings asked whether the cell had joined. Everything else took the local directory for the whole service.

**Fix.** The directory says that the cell has yet to join. Before a control node or an edge denies a room, it asks `Directory.MayBeElsewhere`, which also covers an id that names a cell never heard of,
and an id without a cell that another member may have. Lists name `*` as unreachable. `cell list` and `cell remove` are `unavailable`.

**Cost.** A mistyped cell in an id gets 503 and no longer 404.

**Test.** `TestACellThatHasNotJoinedDeniesNoRoom`.

**Role.** Control.
