# A recording was deleted before its retention had passed

**Found by** a tester of the core.

**How it showed.** With `--retention=60s`, a room had no mixer for 50 s and was then ended. Its recording was deleted 15 s later.

**Cause.** The retention counted from the last part's capture time, which is the room's end only if the feed ran up to it.

**Fix.** The last commit puts the time of the room's end in the head, and a recovery puts its own time in those that it ends. The retention counts from the later of the two.

**Cost.** Nine bytes in an ended head, which are new in format 4. Older recordings count as before.

**Test.** e2e `TestTheRetentionCountsFromTheRoomsEnd`.

**Role.** Control.
