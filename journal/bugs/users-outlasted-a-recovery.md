# A room's users and metadata outlasted a recovery

**Found by** an independent test of the core, by reading.

**How it showed.** It was not run on a real cell. A recovery over a ledger that still had rooms would have left their users and metadata in it for good, even after the recordings' deletion.

**Cause.** The list of the keys that a rebuild deletes lacked the details, and only a room's retirement deletes them otherwise.

**Fix.** They are on the list.

**Cost.** None. What an earlier recovery has left goes at the next.

**Test.** `TestARebuildDeletesAllThatARetirementWould` in the ledger.

**Role.** Ledger.
