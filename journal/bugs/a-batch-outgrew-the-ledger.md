# Valid requests made a batch too large for etcd, and stopped all rooms

**Found by** a tester of security and a tester of control.

**How it showed.** A viewer with the audience links of 15 to 25 rooms filled their answers with names of 40 `<`, within every limit. A kick
in another room then got only `unavailable`.

**Cause.** A batch wrote all the answers of all its rooms, and was bounded by their number. etcd refused it at 1.5 MB, and the queue
repeated it unchanged.

**Fix.** [A change writes only its own answer](answers-filled-the-control-nodes.md). A batch takes no more rooms once it has 768 KB, since
100 rooms' seats alone can exceed the limit. One that the ledger calls invalid, or that reads a value which cannot be decoded, is halved
until the room at fault is alone. That room gets `unavailable`, and a warning is logged.

**Cost.** Each room's write is encoded twice, once to measure it; not measured.

**Test.** `TestValidRequestsCannotStopEveryRoomsChanges` and `TestAViewerCannotStopKicksInOtherRooms` in e2e.
`TestARoundOfTheLargestRoomsFitsInATransaction` and `TestOnlyTheRoomAtFaultFailsInARoundThatTheLedgerRefuses`.

**Role.** Control.
