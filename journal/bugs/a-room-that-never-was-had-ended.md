# A room that never existed was said to have ended

**Found by** reading [another fix](a-deletion-missed-a-room-that-a-replica-lacked.md), and reproduced through the API in a unit test.

**How it showed.** In a recovered cell, an id that never was a room is deleted. Reads and changes of it then got 410 `ended`, until its tombstone had moved to the catalog, and 404 before and after.

**Cause.** Any head without seats counted as a room that had ended, and such a deletion leaves an empty head.

**Fix.** A deleted head counts so only while the ledger has the room's answers or its opening. The id stays used up, since the cell cannot know that it never was a room.

**Cost.** One more read for a request that names a room which has just been deleted.

**Test.** `TestARoomThatNeverExistedHasNotEndedByItsDeletion` in control.

**Role.** Control.
