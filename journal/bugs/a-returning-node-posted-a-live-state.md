# A returning node posted a live state after `recorded`

**Found by** an independent test of the core.

**How it showed.** A control node was paused or cut off for 43 s, in which rooms ended and were retired. On its return it posted `opened` and a live `state` of 3 of 12 rooms after a pause, and of all 12 after a cut.

**Cause.** Retirement deletes the record of how far the receiver was told. The node read that as "never told", and its mirror, still behind, had the room.

**Fix.** The read that says how far a room was told also says whether it is still there, and the read of the outbox holds only while it is. Waiting for the mirror would cost a round trip for each delivery.

**Cost.** One more small key in a read that was made anyway.

**Test.** `TestANodeThatReturnsPostsNothingOfARoomThatWasRetiredMeanwhile` in control.

**Role.** Control.
