# One room's refusals filled the control nodes' memory and disks

**Found by** a tester of security.

**How it showed.** Twenty refused changes a second in one room took every control node from 50 to 1,440 MB of memory, and from 138 to 980 MB
of disk, in 70 s.

**Cause.** Each answer rewrote its room's whole list, of up to 600 KB, and etcd keeps its latest 5,000 to 15,000 writes whatever their size.

**Fix.** Each answer has a key of its own. A refusal writes that, its caller's budget and the room's tally, together under 1 KB. A change
that is made also writes the seats, as before: usually 1 to 2 KB, and some tens of KB in a room that is filled with the longest names and
1,000 invitations. Budgets count in fixed minutes, so that they need no list.

**Cost.** With the longest names asking and leaving 100 times a second in 25 rooms, a node levelled off at 560 MB of memory and about
400 MB of disk, and another change took 10 to 50 ms (one run of 4 minutes). Format 3. The lists of format 2 are still read. A change writes three keys where it wrote one. A caller can make two minutes'
budget of changes around the end of one minute. TestAnswersAndRefusalsLeaveTheLedgerOnlyWhenOld writes its fixture in the new layout.

**Test.** `TestOneRoomCannotFillTheControlNodes` in e2e. `TestARefusalWritesAFewHundredBytesWhateverItsRoomRemembers`,
`TestARoomsAnswersAreBoundedAndLeaveWithIt` and `TestTheAnswersOfFormat2AreStillGiven`.

**Role.** Control.
