# One slow control disk and one death held every feed for 7 s

**Found by** a review of the fault tests.

**How it showed.** One control node's fsync took 200 ms, and the leader was killed. Announcements were 5.0 to 7.7 s apart, and again when the dead node returned.

**Cause.** The election timeout is 200 ms, and each vote or acknowledgement of the slow member waits behind an fsync. So the two survivors elected again and again.
And each read of the ledger waits for a majority to answer a heartbeat, which etcd also sends only after its fsyncs.

**Fix.** Each member slows Raft's clock, up to four times, by how long the quickest majority takes to reply: its RTT and its fsync. With all three up that is the quick pair, and nothing changes.
A member with a slow disk answers its leader's heartbeats at once, with the answer that Raft would give later. And a leader waits for its own changes of the roster for as long as it leads.

| one run each | announcements apart | longest hold | first picture, p99 |
|---|---|---|---|
| before | 5.6 s | 4.5 s | 10 s |
| a slower clock | 3.7 s | 1.5 s | 10 s |
| and prompt answers | 2.5 s | 0.3 s | 1.9 s |

It is fixed in part. Every commit still waits for the slow disk, since it must be on two, so some seat changes take over 1 s. That is in the known issues.

A change also waits for its witnesses, each of which writes the ledger once more. They could stamp the control node's mark instead, with no write. To see the most that this could gain, we ran the test with no wait for witnesses at all.
In two runs on busy cores, 7 and 5 changes still took over 1 s, against 2 and 1 with the wait, and some joins over 2 s in both. So we did not build it. A write waits for the sync that is under way and then for its own, which is up to 400 ms,
and the only way to spare it the slow disk is to acknowledge it on one.

**Cost.** None while a quick majority is up. One more of etcd's private fields is used.

**Test.** `TestASlowControlDiskAndADeathHoldNoFeedForOver3s`, which expects the late changes, and `TestRaftWaitsForASlowMemberOnlyIfItIsNeeded`.

**Role.** Ledger.
