# A joining member waited 10 s for a leader that had fallen silent

**Found by** a tester of the ledger, as a lead.

**How it showed.** The leader was paused just after it had admitted a member. That member and the third were a majority, and the ledger was down for 10.7 s in four runs of four.

**Cause.** etcd's first question to the leader has a timeout of 10 s, and cannot be interrupted.

**Fix.** The member goes on polling while it joins. If no leader has counted on it for a second, it leaves that join to end by itself, and starts over under a new ID. The ledger was then down for 2.1 to 2.2 s.

**Cost.** None known.

**Test.** `TestAJoinerDoesNotWaitForALeaderThatHasFallenSilent`.

**Role.** Ledger.
