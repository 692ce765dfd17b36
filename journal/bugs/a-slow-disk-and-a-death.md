# One slow control disk and one death held every feed for 7 s

**Found by** a review of the fault tests.

**How it showed.** One control node's fsync took 200 ms, and the leader was killed. Announcements were 5.0 to 7.7 s apart, and again when the dead node returned.

**Cause.** The election timeout is 200 ms, and each vote or acknowledgement of the slow member waits behind an fsync. So the two survivors elected again and again.

**Fix.** Each member slows Raft's clock, up to four times, by how long the quickest majority takes to reply: its RTT and its fsync. With all three up that is the quick pair, and nothing changes.

**Cost.** None while a quick majority is up.

**Test.** `TestRaftWaitsForASlowMemberOnlyIfItIsNeeded`.
