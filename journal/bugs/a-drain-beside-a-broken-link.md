# With one link between members down, all looked well, and a drain stopped the ledger

**Found by** a tester of the ledger.

**How it showed.** The leader and a follower could not reach each other. All three were listed as voting and were ready, and the drain of the third was accepted.

**Cause.** A member counted as voting from the moment at which it had begun to serve. And a count of voters says nothing of whether they reach each other:
with the link between the two followers down, all three are truly well, and yet the leader cannot be spared.

**Fix.** Each member reports the peers that have not answered it for a second. A drain or a change of the list counts only the members that could follow one leader afterwards.
A member that has had no leader for 2 s, while another has one, is shown as `cut-off` and is not ready.

**Cost.** One more state in `GET /v1/members`.

**Test.** `TestAMemberThatHoldsTheLedgerTogetherIsNotDrained`, with either link cut.

**Role.** Ledger.
