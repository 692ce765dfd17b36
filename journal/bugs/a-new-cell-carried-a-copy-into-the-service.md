# A new cell carried a copy's addresses into the service

**Found by** a tester of the clients and the runbooks, by reading.

**How it showed.** A new cell's `--peer` was a copy of a member. It learned of the other members from the copy and called them, and they took the copy's addresses for the member's.

**Cause.** [The check of addresses](a-copy-of-a-cell-fought-over-the-directory.md) covered only the caller's own record.

**Fix.** No record is merged that takes a member away from all its known addresses, unless it counts one more `kiteline cell add` than the known one. A stranger that brings such a record is refused, and logs why.

At first the new cell itself went on taking the copy for the member. It has no address to check its `--peer` by, but the copy can check itself: the members exchange nothing with it.
So a directory keeps its cell's addresses as of its last exchange. A member that has any other address meets no cell for the first time, whichever of them calls.

A copy that was made while its cell was alone has no member to miss. It is a service of its own, and nothing tells it from a lone cell that has moved. A cell whose `--peer` names it joins that service, and the original's refuses it.

**Cost.** Availability: a cell that has moved node by node, while another heard of none of the steps, needs `kiteline cell add` too. A cell with a new control node, or after a recovery, takes in no new cell until it has reached one other member, or has removed them all.
Format: `moves` in a cell's record, and `accepted` in the directory.

**Test.** `TestANewCellDoesNotCarryACopysAddressesIntoTheService`, `TestANewCellDoesNotTakeACopyForTheMember`, `TestACopyMeetsNoNewCellUntilTheOperatorHasVouchedForIt` and `TestAMoveThatTheOperatorHasVouchedForSpreads` in `internal/control/federation`.

**Role.** Control.
