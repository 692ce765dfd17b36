# Paging the recordings missed a room that ended meanwhile

**Found by** ourselves. The manual had it as a caveat.

**How it showed.** A room that was live at one page, and had ended by the next, was on neither.

**Cause.** Live rooms come last, so an end moves a room backward, past a cursor among the live ones. A feed that closed late could also land behind a cursor among the ended ones.

**Fix.** A cursor has a position among the ended rooms and one among the live. A room that has ended since is listed, even if it was listed as live.
The first version skipped those, by their place among the live ones. An independent test showed that this also hid rooms that were opened later: 4 of 20 were listed.
A room whose feed has yet to close is placed at the time of its end, which is no later than its final place. It may then be listed twice, which the Go client and the command line hide.
An order by the opening would need no such care, but the catalog is indexed by the end, which retention needs.

**Cost.** A page takes one more read of the ledger, and a pass over the mirror's rooms. That was not timed. Nodes of 0.6.0 refuse a cursor with two positions, so those begin when the cell's upgrade is finished. Another cell that is older is then named as unreachable.
By reading, a room can still be passed over if it ends while a page is being read and a later end is on that page. That takes two ends within one request, or within the error between two cells' clocks.

**Test.** `TestARoomThatEndsBetweenTwoPagesIsListed`.

A later independent test paged across an upgrade's finish, and got every ended recording again. A cursor with one live position had been given a zero one among the ended. It now keeps its one position, which `TestACursorWithOnlyALivePositionListsNoEndedRoomAgain` shows.

An independent test of the core then cut a control node off for 0.8 s while an end went through it. That end was written behind the cursor, and 12 of 12 listings lacked its room.
Each node now notes when it first saw an end. An unclosed feed whose place the cursor has passed comes at that time instead, which costs more of the repeats above.
Fencing ends by the pages that were read would have let a listing delay an end. The test is `TestARoomWhoseEndIsWrittenAfterALaterOneIsListed`.

**Role.** Control.
