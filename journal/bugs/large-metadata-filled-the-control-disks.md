# Large metadata filled the control nodes' disks

**Found by** an independent test of the API.

**How it showed.** On disks of 256 MB, eight hosts who rewrote the largest metadata closed admission for over two minutes. When each used all three control nodes, it was worse: within seconds every member stopped for lack of space, and stayed down.

**Cause.** The budgets count changes, and 4,096 bytes may be 24 KB of JSON. Eight hosts may make 2,400 changes at once. By calculation that is 58 MB in the log, as much in the database, and over twice that in the reserves that follow its size. The database shrinks only at a restart, and the log after 10,000 more writes.

**Fix.** Each control node has a token bucket for the bytes of all rooms' bulky changes, sized by the smallest member's disk. Changes that withdraw anything, and those of seated speakers, are exempt.
With twice the final rate, the same load for 70 s left the log at 32 MB and the database at 18, as they began, and rooms opened throughout.
That first bucket served whoever came first. An independent test had four hosts get all of another room's asks refused, and about half of its bans, whose actor's metadata it counted. So half of the bucket is now kept for those within an even share, by room and class of caller, and bans are exempt.

**Options.** Refusing once admission has closed comes too late, since the space does not come back. A budget for each room fails with more rooms. Defragmenting a running member stalls it, and needs the space that is lacking.

**Cost.** On small disks, large changes beyond an even share wait while others use up the rest. A change that is not of a seat is encoded once more.

**Test.** `TestHostsWhoRewriteTheLargestMetadataDoNotFillTheSmallestControlDisks` in e2e, and `TestGreedyHostsLeaveOthersTheirShareOfTheWrites` in internal/control. [One budget for all writes](../ledger-budget.md) has since replaced this one.

**Role.** Control.
