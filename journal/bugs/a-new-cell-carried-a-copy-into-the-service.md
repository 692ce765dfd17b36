# A new cell carried a copy's addresses into the service

**Found by** a tester of the clients and the runbooks, by reading.

**How it showed.** A new cell's `--peer` was a copy of a member. It learned of the other members from the copy and called them, and they took the copy's addresses for the member's.

**Cause.** [The check of addresses](a-copy-of-a-cell-fought-over-the-directory.md) covered only the caller's own record.

**Fix.** No record is merged that takes a member away from all its known addresses, unless it counts one more `kiteline cell add` than the known one. A stranger that brings such a record is refused, and logs why.
That cell itself goes on taking the copy for the member, as its `--peer` told it to. That is [a known issue](../../docs/known-issues.md#a-new-cell-whose-peer-is-a-copy-takes-the-copy-for-the-member).

**Cost.** Availability: a cell that has moved node by node, while another heard of none of the steps, needs `kiteline cell add` too. Format: `moves` in a cell's record.

**Test.** `TestANewCellDoesNotCarryACopysAddressesIntoTheService` and `TestAMoveThatTheOperatorHasVouchedForSpreads` in `internal/control/federation`.
