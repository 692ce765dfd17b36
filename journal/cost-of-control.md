# Where does control's CPU go?

**The rule.** Only a write goes through Raft's log, and a round of changes is one write. Nobody is woken to be told that nothing has happened.

## The problem

Control took 2.9 millicores a room, nine times what applying its commits takes. A cell made 110 proposals a second, of which its packs and seat changes explained 28.

## The proposals

Read from the code, for a cell of 16 nodes with four mixers. The total agrees with etcd's own count.

| entry in the log | before | now |
|---|---|---|
| A pack's commit | 10 a second for each mixer | the same |
| A round of changes | 1 | 1 |
| Its read. etcd logs any nested transaction, even one that only reads. | 1 | 0 |
| The stores' marks, by which they witnessed it | 3, or 4 with more stores | 0 |
| An opening's record in the stores | 1, and a pack | 1 for each 25 ms |
| Every node's mark | 16 a second, each with its own syncs | 16, at the same moment |
| Settling a writer's packs | once a second by *every* store | by one |

So a seat change was five entries, and is one.

### Witnessing without a write

A store used to write its own mark, which came after the change. But the change has already renewed the control node's mark, so the store now saves that in its stamp,
and compares it until its own next write. It does so only within its own timeline, and only if it has checked no ledger since its last write, since it may have vouched for that one.
Otherwise it asks the ledger, as before, and now also checks the mark that it was shown.

One thing is weaker. A store's own mark would also notice a rollback that raised no doubt, which takes a snapshot of the control machines' memory. It still does, unless the
snapshot is younger than the store's last write, so under a second older than the crash, and the restored control node writes past its old revision before the store next asks.

## The wake-ups

With fewer proposals, control's CPU fell by only a tenth. `perf` showed why: half of it was in the kernel, and a quarter in switching threads. The runtime's monitor alone took 16%,
which no Go profile shows.

| | before | now |
|---|---|---|
| Probes | each node asked each member ten times a second | the leader, all at the same moments. A follower holds a request until an election, or for 1 s. |
| Raft's messages for one entry | 8 | 4: a follower hears of the commit with the next message |
| Raft's heartbeats | 50 a second to each follower | none within 10 ms of another message, but at least every fourth |
| A call's goroutine | new, and its stack grown several times | one of 256 |

Timer slack and `GOMAXPROCS` were switched every 2 s inside one run of 150 thin rooms on six cores, four times round. The latency is that of a small write.

| `GOMAXPROCS`, slack | control, cores | stores, cores | commit p50, p95, ms |
|---|---|---|---|
| 6, 50 µs | 0.79 | 0.38 | 2.3, 4.6 |
| 6, 250 µs | 0.67 | 0.34 | 2.6, 6.1 |
| **6, 1 ms** | 0.61 | 0.30 | 2.2, 4.1 |
| 2, 1 ms | 0.59 | 0.28 | 2.5, 5.2 |
| 1, 50 µs | 0.62 | 0.32 | 2.8, 7.0 |
| 1, 1 ms | 0.48 | 0.26 | 2.8, 10.0 |

[We had feared](timer-slack.md) that slack would hold up a process that syncs. With a second core it does not, so such nodes now have it. One thread would save another fifth,
and more than double the tail of a commit, so it was not kept.

## What each change gains

One run each, on a shared EPYC, in the order in which they were built. Only the slack was also measured alone, above.

| | load | control, cores | stores, cores |
|---|---|---|---|
| bb0b5e4 | 100 standard rooms on five full cores; the lab was late | 0.68 | 0.48 |
| witnesses, openings, settling and probes | the same | 0.62 | 0.46 |
| bb0b5e4 | 150 thin rooms on six cores | 1.08 | 0.50 |
| those four, Raft's messages and the workers | the same | 0.88 | 0.44 |

`e2e/rehearsal` with 4,000 rooms of six, opened at 200 a second, on seven cores. It has no signaling streams and no media.

| | bb0b5e4 | all changes |
|---|---|---|
| Entries a second: in the ramp; afterwards | 607; 879 | 384; 217 |
| The apply thread | 57%; 34% | 29%; 25% |
| The leader and a follower, cores | 1.67, 1.03; 1.49, 0.88 | 1.51, 0.90; 1.09, 0.62 |
| An opening, p50 and p99, ms | 188, 740 | 57, 188 |
| A commit, p50 and p99, ms | 110, 583; 46, 109 | 70, 153; 42, 97 |
| A seat change, p50 and p99, ms | 164, 643; 36, 255 | 32, 132; 22, 140 |

## Against 3298f5c

The group of `main.yaml` with 100 rooms and 300 viewers, no faults, and all 16 nodes and the lab on six cores of a shared EPYC. The builds ran alternately, with seeds 101 to 103, and all runs passed.
The newer one, d8ba4134, also has other changes. At this size most of the cost is fixed, so these ratios are not those of a full cell, which was not measured.

| | 3298f5c | d8ba4134 |
|---|---|---|
| Control, cores | 0.88, 0.83, 0.89 | 0.61, 0.66, 0.63 |
| Stores, cores | 0.47, 0.37, 0.48 | 0.34, 0.35, 0.40 |
| Entries in the log, over the whole run | 5,883, 6,819, 6,274 | 2,739, 2,642, 2,669 |
| A seat change, p99, ms | 262, 121, 142 | 121, 237, 213 |
| Control with one room, cores; one run | 0.65 | 0.35 |

So control takes 0.73 of what it did, where the aim was 0.34, and the stores 0.83, where it was 0.67.

`BenchmarkPause` shows whether a silent leader is noticed as soon. The medians agree. The worst trial was longer in both sittings, and we did not find out whether that is more than chance.

| trials | bb0b5e4: median, p90, worst, ms | now |
|---|---|---|
| 24 | 292, 339, 369 | 283, 386, 565 |
| 56 | 279, 356, 413 | 296, 360, 485 |

In the rehearsal's one trial each, the latest part at the leader's death was 534 ms late before, and 945 now.

## Wrong guesses

- That the proposals were most of the cost. The first build made 43% fewer, and saved 10%.
- That a store's time went to TLS. In one profile 40% was `openat`, at half a millisecond a file. That was on an ext4 without a journal, just after other runs had deleted their packs.
  We take it for the allocator's search past recently deleted inodes, but did not confirm that.
- That the rehearsal still ran. No room can open without stores, and it had only understudies for them.

## What is left

At 4,000 rooms the leader spends 24% on applying, and 28% on answering, mostly the edges' reads of heads. Both are etcd's own B-tree, protobuf and allocations, for each key.
Only [one record for each pack](cells-or-records.md) would remove those, at the price that it states. In a small cell, signaling's pings are 5%, and heartbeats 3%. Fewer of either would notice failures later.
So would fewer of Raft's heartbeats, whose streams are a quarter of an idle cell's profile. A store still pays a new file and two syncs for each pack.
