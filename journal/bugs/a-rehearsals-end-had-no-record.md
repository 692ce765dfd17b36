# A rehearsal's end was a deletion with no record

**Found by** independent tests of the stores and of the operator's tools.

**How it showed.** The images of a room that never went live stayed on every store, and no call removed them. If another recording was deleted within the minute they did go, with the room's only trace, so after a recovery its key opened a second room. A recovery in the middle of a rehearsal listed it as a recording.

**Cause.** The end emptied the head, but saved no tombstone and did not tell the erasers. Those took an empty head for a record, and looked at nothing in a cell that had never deleted a recording.

**Fix.** The end begins an ordinary deletion, which the stores finish, or `DELETE …/recording` if that comes first. An eraser waits for the tombstone. It also follows the deletions in the catalog whether or not it was told of any, which erases what older builds left. A recovery keeps a rehearsal's head, which counts as no recording.

**Options.** A recovery could have saved a tombstone. But a backup from during the rehearsal looks the same, and the real stores that turned up later would then erase the show. Our first version also hid that head from late media, which would have dropped the speech of a room that had just gone live. Late media now makes it a recording.

**Cost.** Each store reads the changed pages after each move to the catalog, and a cell without deletions looks its rooms up at a store's start as any other does.

**Test.** `TestAnEndedRehearsalIsErasedOnceItsTombstoneIsSaved` and `TestTheImagesOfARehearsalThatAnOlderBuildEndedAreErased` in internal/store, and `TestARecoveryGivesARehearsalNoRecordingAndKeepsItsIDUsed`.

**Role.** Store.
