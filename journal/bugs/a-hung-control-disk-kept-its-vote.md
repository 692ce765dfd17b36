# A control node whose disk hung kept its vote

**Found by** an independent test of the operator's tools.

**How it showed.** One control disk was frozen, and the cell served on. `kiteline node members` still had that node as a voter, or as a second leader.
So the drain of a sound member was accepted, and every feed stopped. A restart did not help, and `force-quorum` refused, until the disk came back.

**Cause.** A member answers polls from memory. Its Raft loop stood in a write, so what it said of its vote and its lead never changed. Only a silent member is evicted, or left out of a cold start.

**Fix.** Each member already syncs a byte five times a second, to time its disk. While that write has been pending for 3 s, it answers no poll. It now syncs while it waits to join too, but only on a disk that it has itself run on: at first it touched a disk that was mounted by mistake.

| option | why not |
|---|---|
| A new state in the member's status | Eviction, cold starts, drains and `force-quorum` would each need a rule, and older builds would ignore it. All of them handle silence already. |
| Exit | A process that waits for a frozen disk cannot be reaped. It also serves the API well enough from the others' ledger. |

**Cost.** A member whose every sync takes over 3 s is listed as silent for part of the time. A drain in a hang's first 3 s is still accepted, as is one just before a death.

**Test.** `TestTheLedgerDoesWithoutALeaderWhoseDiskHangs`, and the same of a follower. Without the fix neither is listed as silent within a minute.

## Two gaps in that fix

**A restart of another member within 8 s of the hang stopped the cell,** as an independent test found. While the hung member has a vote, this is [two nodes that stop together](../../docs/limits.md#two-control-nodes-that-stop-at-the-same-moment-must-both-come-back):
it and the restarted one may have committed a write that the third lacks. But it kept its vote for 3 s of hanging and then 5 s of silence, where the limit says 5.
The leader now counts the first 3 s too. `TestAMemberWhoseDiskHangsLosesItsVoteAsSoonAsASilentOne` shows that. Taking the vote at 3 s would make a member whose disk only stalls rejoin each time.

**A member that had restarted did not probe its disk while it waited.** This was found by reading, and reproduced on a real cell. If it had the freshest log, it hung in its cold start and went on answering polls, so the two sound members waited for it for ever.
It now probes any disk that has the probe's file, and on one that may be the wrong disk it writes back the byte that is there. `TestAColdStartDoesWithoutAMemberWhoseDiskHangsAsItWaits` had no change in 30 s without that.

**Role.** Ledger.
