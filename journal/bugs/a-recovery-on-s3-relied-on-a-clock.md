# A recovery on S3 relied on the writers' clocks

**Found by** reading, and reproduced in a unit test with a lease that never runs out.

**How it showed.** A mixer whose machine is frozen through a recovery, clock and all, wakes with up to 3 s of its lease. It could open a new window and save a pack there, which the next recovery would append to an ended recording.

**Cause.** The fences covered only the open windows, and only the lease kept a writer from opening more.

**Fix.** A window is used only once the writer's ledger has answered after the window's PUT. A recovery halts the ledger first, so it lists every window that can be used.

**Cost.** One read of the ledger for each 64 packs. Only a writer's first pack waits for it, as later windows are opened early.

**Test.** `TestAWriterWhoseClockStoodStillThroughARecoveryOpensNoWindow` in store/bucket.

## An edge's leases

A deletion waits out the edges' leases in the same way. An edge that was frozen with its clock cannot tell that from no time having passed.
Only a read of the ledger for each request would close that, or a deletion that waits for every edge of every cell, dead ones too. `TestAnEdgeWhoseClockStoodStillServesNoDeletedRecording` is expected to fail.

That left out the commoner case: a suspended machine, whose monotonic clock stands still while its wall clock is put right on waking. Heads, other cells' files, lookups of bans and a track's download now count by whichever clock shows more (`clock.Elapsed`).
A wall clock that steps forward costs one more read of each head, and one that steps back changes nothing. `CLOCK_BOOTTIME` would cover a suspend on Linux alone, and not a virtual machine that is resumed and then set right.
`TestLeasesEndWhileTheMachineIsSuspended` fails on the earlier code. No machine was really suspended.

**Role.** Edge.
