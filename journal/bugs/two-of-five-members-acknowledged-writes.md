# A ledger of five went on with two members

**Found by** a tester of the ledger.

**How it showed.** Two members died while they were rejoining, and a third died. The other two acknowledged a kick, which was gone once their two disks were lost.

**Cause.** The leader removes a restarted member's old ID before it admits the new one. Raft's quorum is a majority of the voters that are left, so it fell from three to two.
The same held for a moment after each cold start, and for a list of four at each restart.

**Fix.** The leader never lets Raft's quorum fall below a majority of the member list. Where a removal would do that, it first adds a *placeholder*: a voter that does not
exist. No member serves until the quorum is a majority, and the list grows only then. A list of three never needs a placeholder.
Removing one old ID at a time would have been simpler, but a member that died as a learner would then have kept every other one out.

**Cost.** With lists of four or more, a return takes up to two more changes of Raft's configuration. Two of five no longer serve.

**Test.** `TestTwoMembersOfFiveAcknowledgeNothing`, and `TestFiveMembersLoseNoAcknowledgedWriteToRandomFaults`, which loses two disks in each round.

**Role.** Ledger.
