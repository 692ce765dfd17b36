# Edges served a recording after its deletion was acknowledged

**Found by** reading the edge's code. It was a known issue.

**How it showed.** A segment was served for up to 5 s after the deletion's 200, and for 10 s through another cell.

**Cause.** An edge trusted a head for 5 s of the room clock, another cell's edge kept each file for 5 s from its arrival, and a deletion waited for neither.

**Fix.** That trust is now a lease of 3 s, which a deletion waits out before it answers. So does a repeat of the deletion. The lease runs on the monotonic clock from when the
read *began*, so neither a pause, a slow answer nor a step of the room clock lengthens it. An edge gives another cell's edge only what is left of its own lease, and that one counts
it from when it asked. No edge has to be reached, so a deletion succeeds while edges are down.

A read of the ledger for every request would need no wait, but would put the ledger in the path of every part. Telling the edges would need the same wait for any that does not answer.

The lease assumes that monotonic clocks run at the same rate, within 3%. One that stands still while its machine is suspended does not. A response that has begun is not cut off.

**Cost.** A deletion takes 3.1 s longer, and its deadline is 7 s. An edge that has lost the ledger serves the parts that it knows for 3 s, where it was 5. Heads of replays are read, and another cell's files fetched, more often.

**Test.** `TestARecordingIsNotServedOnceItsDeletionIsAcknowledged` and `TestAClockThatIsSetBackLengthensNoLease` in the edge, and `TestADeletionAndItsRepeatOutlastTheEdgesLeases` in control. Every deletion in e2e is followed at once by a request for a segment.

**Tests that changed.** The first of those took the write to the ledger for the acknowledgement. It now waits as control does, and asks another cell's edge too.

**Role.** Edge.
