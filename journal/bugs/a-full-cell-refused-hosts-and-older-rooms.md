# A full cell refused a room's host, and the guests of rooms older than a flood

**Found by** an independent test of admission.

**Cause.** A room was booked for those seated, or for those announced until that many had come. So a host who left, or whose guests came first, was one more guest to admission.

A guest's part of the margin rose with the time from their room's opening to the newest room's. A room that opened just before a flood had the flood's margin, and the first rooms of a long flood had nearly all of it.

**Fix.** A host is never refused, and their seat stays booked unless guests take all the announced ones. Time gives at most three quarters of the margin, and any room may use all of it if that leaves space for one more guest in each older room.

We first booked the host's seat always. That refused the last announced guest of a room whose host never speaks, which two tests of the allowances showed.

We did not try age alone: by calculation, one guest for each of 60 rooms is more than a small cell's margin, so the last of those would get no more than the flood.
The margin is finite, so older rooms can still use it up among themselves. Only booking nine seats for every room would prevent that.

**Cost.** A room whose host is away holds one more seat. A host who was not announced can take a full cell one speaker past its margin. A guest who is beyond their room's part of the margin costs a walk over the rooms.

**Test.** `TestAFullCellKeepsASeatForTheHost` and `TestAFloodThatIsPromptOrSlowLeavesRoomForAnEarlierRoomsGuest`, which both fail without the fix.

**Two leads.** `--node-rooms` admits all of (nodes − 1) × N, which keeps the lab's rule of at least 90%.
Guests are not checked against the stores' limits, and we left that: a disk's floor is kept for the live rooms to go on with.

**Role.** Control.
