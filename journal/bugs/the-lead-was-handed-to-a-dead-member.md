# A new leader handed the lead to the node that had just died

**Found by** a review of the fault tests.

**How it showed.** With one control node 90 ms from the others, announcements stopped for 2.5 to 5 s after most deaths of the leader. The new leader's log named the dead node as its successor.

**Cause.** With the near member dead the leader needs the far one, and times itself as slow. It chose a successor from answers up to 2 s old, and when the handover failed it fell silent,
though nobody could be elected without it. Members also counted the answer of a node that had no vote yet as part of their majority.

**Fix.** A successor must follow this leader, and must not have fallen silent while others answer. The leader falls silent only if the voters that the successor reaches
are a quorum without it. Only voters count in the timing. And Raft's clock [slows with the time that a majority takes to reply](a-slow-disk-and-a-death.md).

**Cost.** None known. In one run of three kills, announcements were at most 1.8 s apart, where they had been 2.9.

**Test.** `TestTheLeadGoesOnlyToAMemberThatStillAnswers`.

**Role.** Ledger.
