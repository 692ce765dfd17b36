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

## At 750 rooms

**The rule.** A busy control node makes fewer and larger rounds of changes. A control node or a store keeps two processors until it needs more, and has huge pages.

With 750 rooms, control, stores and edges took 3.2 of their four cores, and 3.9 while 37 rooms opened a second. Openings then missed their second.

**The method.** A [backbone run](backbone.md) with the rooms and the nodes of `main.yaml`, and `followed: 1`, costs control and the stores within a tenth of what the real run does, on eight cores of a virtual Xeon.
Its edges have one viewer in each room. Separate runs differ by up to 8%, so each change was switched every second within one run, and is given with its standard error. The ramp's runs opened 1,500 rooms in 40 s, and followed a quarter.

| change | when | control | stores | edges | |
|---|---|---|---|---|---|
| Rounds that are shared and slow begin up to 75 ms apart | ramp | −16 ± 3% | −11 ± 3% | | kept |
| All rounds begin 75 ms apart | ramp | −23 ± 7% | −14 ± 3% | | A lone client would make a third as many changes. |
| Openings share a pack for 150 ms | ramp | −2 ± 4% | −7 ± 3% | | A client that opens rooms in turn would be six times slower. |
| Two processors, of four | ramp | −9 ± 4% | −3 ± 4% | −5 ± 3% | kept for control and stores, while they are light |
| One processor | ramp | −31 ± 6% | −11 ± 3% | −19 ± 3% | The leader needs more, so some of that is work that queued. A sync would hold up all else. |
| [Reads of one pack share an exchange](edges-and-the-log.md#what-it-costs) | steady | | −7 ± 2% | −21 ± 2% | kept |
| Huge pages, for one of two like nodes, in two runs | ramp; steady | −9, −7%; −9, +3% | −7, −3%; −4, −9% | | kept, for up to a fifth more resident memory |
| `GOGC=250`, for one of two followers | ramp; steady | −2%; −8% | | | Two like followers differed by 4% without it. |

All that was kept, with the commit log, against 08850246. Each figure is one run, in cores, and the builds took turns.

| | before | after | |
|---|---|---|---|
| control, in the ramp | 2.21, 2.02 | 1.73, 1.61 | −21% |
| control, steady | 1.06, 0.95 | 0.83, 0.88 | −15% |
| stores, in the ramp | 0.78, 0.80 | 0.66, 0.66 | −16% |
| stores, steady | 0.69, 0.74 | 0.60, 0.71 | −8% |

Those runs kept two processors up to 1.25 cores. That included the leader of 4,000 rooms, which uses 0.8. Switched each second in a rehearsal of that size, a seat change took 24 and 331 ms at the median and p99 with two processors,
and 23 and 116 ms with all. One stall may explain that, but the limit is now 0.9 cores, which gives back some of the 9%. Spacing the rounds cost such a change 1 ms at the median. In a ramp it costs about 25 ms.

**The aim was a third, and it is missed.** What is left is flat:

- **Three fifths of a store is its bytes:** 72 MB a second are opened three times and sealed three times, with their copies and checksums. Its floor is 0.38 cores.
- **A steady control node** spends 12% on signaling's pings, 11% on applying, 10% on waking, and a third on Raft's and gRPC's messages, whose number follows the transactions and not the rooms.
- **An opening** is twelve seat changes, twelve offers and six streams. No one step is over 3% of the ramp. Parsing an offer twice, checking tokens, and each mirror's decoding of the seats are about that each.

We guessed that an opening's own pack was dear, since it takes three files and a commit. It was the rounds. In one run an eighth of a store was the kernel's search for an inode, as [before](#wrong-guesses).

### The ledger's puts

`e2e/rehearsal` with 4,000 rooms on eight cores, with `-heads` and without, for 15 s each. That ends before the first checkpoints, which add 67 puts a second. Seat changes are about 1,400 of the puts in both.

| | heads | logs |
|---|---|---|
| puts a second | 9,476 | 1,527 |
| the apply thread | 28% | 7% |
| the leader and a follower, cores | 1.35, 0.69 | 0.79, 0.46 |
| the leader's memory, and the database, MB | 1,090, 85 | 612, 43 |
| a commit, p50 and p99, ms | 46, 125 | 38, 86 |
| a seat change, p50 and p99, ms | 26, 234 | 23, 95 |
| the latest part at a mixer's death, and at the leader's, ms | 881, 543 | 796, 487 |

**10,000 rooms** on twelve cores took 3,647 puts a second, 16% of the apply thread and 1.3 cores of the leader. The latest part was 1.1 s late at a mixer's death, and 0.5 s at the leader's, which took one election.
A seat change took 47 ms at the median, and 165 at p99.

That was the second run. **The first failed:** commits timed out from before the first death, and mixers were taken for dead after the leader's. A run of 4,000 rooms failed likewise in those minutes, in which other work kept the disk busy.
We take that for the cause, but had no probe of the disk then. In the second runs of both, no sync of a probe took over 0.13 s.
