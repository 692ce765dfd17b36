# A receiver's wait was cut short

**Found by** an independent test of the core.

**How it showed.** After a 410, the other two control nodes tried the room again in 19 s, and not 5 minutes. By reading, a plain 429 could also end a longer `Retry-After`.

**Cause.** The wait after a 410 was in one node's memory, so the others saw a room that made no progress, and stood in. A node's pause was whatever the last answer had asked for.

**Fix.** The wait after a 410 is in the ledger, beside the room's outbox, and every node reads it before it posts. A pause only ever grows.

**Cost.** One write for each 410, and one more key in a read. Restarting the control nodes with another `--webhook` no longer ends that wait.

**Test.** `TestA410HoldsBackEveryNode` and `TestAShortPauseDoesNotEndALongerOne` in control.

**Role.** Control.
