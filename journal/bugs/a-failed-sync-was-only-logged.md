# A failed sync of the packet log was only logged

**Found by** a review of the design, by reading. It was shown in a test of the package, and not on the real programs.

**Cause.** Blocks counted as on disk once they were written, and the tail was removed without waiting for their sync. Linux may drop the pages of a failed sync, and the next one then succeeds.

**Fix.** Once syncs succeed again, those blocks are written to a new segment. So are all behind them in their file, since a start reads no further than a lost table. The tail is removed only once the segments are synced, or at twice its usual age.

Writing them again in place was weighed. It could undo the erasure of an ended room.

**Cost.** After a failure, up to a segment is written twice.

**Not covered.** Power that fails while syncs still do, or a block that has left both our memory and the system's cache by then.

**Test.** `go test ./internal/relay/packetlog -run FailedSync`.

**Role.** Relay.
