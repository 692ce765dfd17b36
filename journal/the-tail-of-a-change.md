# Why does a change take 300 ms at p99 in a full cell?

**Because of the ledger's compaction, and little because of the disk. The target of 50 ms is missed, and we changed nothing.** No setting that we tried reaches it.

## The problem

In [one rehearsal](ids-before-requests.md) of 4,000 rooms, every kind of change took 301 to 513 ms at p99, and about 30 at the median. All nodes shared one disk.

## The method

`3ed59f9d` adds timers and settings, and `e2e/rehearsal/probe.sh`, which prints them. The next commit removes them. We ran them on top of 1d09e7a9, on a virtual EPYC of 32 cores.
Two rehearsals ran at a time, on 16 cores each, and only one of them used the disk. Each opened 4,000 rooms at 200 a second, waited 19 s, and then timed 2,400 changes in 21 s, while the full rooms made 227 a second.
That is only four or five compactions a run. The relays and mixers are understudies, which acknowledge at once, and the calls for RTMP are not timed. No call failed.

## Where the time goes

Three runs, as it ships, with every node on the one disk. A fourth, in which our cores waited 519 s for the host, is only in the next table.

| stage | p50, ms | p99, ms |
|---|---|---|
| **a change, at its client** | 30 to 33 | **135 to 336** |
| in the batcher, with the wait for a round | 25 to 28 | 153 to 359 |
| a round's read | 3 to 5 | 43 to 72 |
| its decisions | under 1 | 3 to 4 |
| its write | 4 to 5 | 39 to 48 |
| the stores' witnessing | 2 to 3 | 6 to 12 |
| telling the room's nodes, meanwhile | 1 | 4 to 6 |
| a sync of the leader's WAL | 1, the mean | under 8 |
| an opening, at its client | 34 to 42 | 184 to 416 |
| an id or a viewer's token, at its client | 1 | 3 to 5 |

Every 5 s etcd compacts about 48,000 revisions, and to do so it visits all 85,000 keys twice. First it walks its index for 200 to 250 ms, and takes the index's lock for each key.
Then it walks the database in about seven batches. Each takes 30 to 40 ms with its flush, or 23 to 32 on tmpfs, and nothing is applied meanwhile.
A change waits for the round under way and then for its own, and each round is a read and a write. So it can meet the backlog four times.

In the one of those runs that timed them, a compaction took 530 ms at the median. **Of the 197 changes that took over 100 ms, 196 overlapped one.** The changes that overlapped none had a p99 of 72 ms.
Most of the median is `roundInterval`, the 25 ms between two rounds.

## The options

Each figure is one run. A run's place in a row is the same in each column.

| ledger | stores | setting | a change, p50, ms | a change, p99 | a read, p99 | cores waited for the host, s |
|---|---|---|---|---|---|---|
| disk | disk | **as it ships** | 33, 30, 32, 71 | **336, 135, 310, 987** | 151, 56, 102, 323 | 12, 5, 54, 519 |
| disk | tmpfs | | 30, 31 | 161, 274 | 49, 118 | 1, 29 |
| tmpfs | disk | | 30, 30 | 197, 146 | 87, 43 | 7, 1 |
| tmpfs | tmpfs | | 31, 29 | 217, 107 | 84, 36 | 12, 5 |
| tmpfs | tmpfs | rounds 5 ms apart | 12, 20 | 166, 388 | 46, 105 | 5, 61 |
| tmpfs | tmpfs | batches of 1,000 revisions, not 20,000 | 30, 30 | 106, 123 | 35, 43 | 7, 1 |
| tmpfs | tmpfs | both | 11, 13 | 82, 102 | 15, 24 | 1, 29 |
| disk | disk | both | 22, 18 | 134, 102 | 35, 32 | 23, 29 |
| tmpfs | tmpfs | both, and one garbage collection, not ten | 15, 11 | 130, 82 | 47, 30 | 23, 29 |
| tmpfs | tmpfs | no compaction | 31, 46 | 66, 143 | 22, 48 | 54, 519 |
| disk | disk | no compaction, and rounds 5 ms apart | 16, 33 | 51, 168 | 19, 48 | 5, 61 |

The host's noise is as large as most of the gains, so compare runs that ran side by side. With no disk at all, 336 became 217, and 135 became 107. With no compaction either, 310 became 66, and 987 became 143.
We cannot explain the last row's 168, except by the host.

We kept none of them:

- Small batches are what [a starved ledger](a-starved-ledger.md) gave up, to keep its feeds moving. They make seven times the flushes. With quicker rounds too, a compaction on the disk took 2.2 to 2.4 s of its 5, so a slower disk might never catch up.
- Quicker rounds take about 18 ms from the median on a quiet host, and showed no gain in the tail by themselves. They make up to 70% more entries in the log, which [we had just cut](cost-of-control.md).
- With no compaction the database grows without bound. That row only shows the cause.

## Wrong guesses

- That the WAL's syncs waited behind the stores' packs. They took about 1 ms, with or without the stores on their disk.
- That it was the witnesses, or Go's collector.

## What would reach the target

None of this is built or measured.

1. **Take the rewritten heads out of a store that compacts by visiting every key.** [One record for each pack](cells-or-records.md) would leave far fewer revisions, so that compactions could be a minute or more apart, and meet under 1% of the changes.
2. Or change etcd's compaction, so that it visits only the keys that were written since the last one, and releases its lock between small batches without a flush. Small batches alone leave the walk of the index.
3. With either, rounds must be closer together. Outside the compactions, with rounds 5 ms apart, the p99 was 30, 33, 36, 51, 78 and 126 ms in six runs. So even then the target needs a quiet host.
