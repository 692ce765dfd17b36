# An old encoder's DELETE freed the seat of the one that had replaced it

**Found by** a tester of the speakers' path, by reading.

**How it showed.** Two encoders post with one token, and the second replaces the first. The first is then stopped, and its `DELETE` takes
the second off the air.

**Cause.** All sessions of a speaker had one URL.

**Fix.** A session's `Location` names it, and the room's tally says which session has each seat. A session has it from its join, or from
when it has connected if the seat was taken already. A join by any other client under the same token ends it. The `DELETE` of an ended
session gets 409. One without a session frees the seat as before.

**Cost.** A later offer takes one more write. `TestWHIPTakesASeatOnlyWithASession` expects the new `Location`.

**Test.** `TestTheEndOfAnOldSessionLeavesTheSeatToTheNewOne`.
