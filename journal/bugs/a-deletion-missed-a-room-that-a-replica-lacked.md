# A deletion missed a room that a replica lacked

**Found by** reading, and reproduced in a unit test.

**How it showed.** A cell has been recovered from a replica or a backup that lacks a room. The room's deletion is answered 200, and records nothing. When the missing packs are copied in, the next recovery brings the recording back.

**Cause.** An unknown id was taken for one that never had a recording.

**Fix.** A cell that has ever been recovered saves a tombstone for an unknown id too. It first gives the id an empty head, on condition that no room has it, since a tombstone must never name a live room.
A room that the ledger knows and only the bucket lacks was [already safe](a-bucket-that-went-back-was-not-noticed.md).

**Cost.** In such a cell, deleting an unknown id takes 3 s and uses that id up.

**Test.** `TestTheDeletionOfARoomThatARecoveryDidNotFindIsSavedForTheNext` in control.

**Role.** Control.
