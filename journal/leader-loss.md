# How briefly can the loss of etcd's leader pause commits?

**The rule.** A node sends all its calls to the ledger's leader and never repeats a write. The election timeout is 200 ms, and a slow leader hands over.

No part is announced without a commit, and a viewer's buffer hides about 1.4 s. A mixer may die at the same moment as the
leader, and noticing that takes 0.45 s of a working ledger. So we aimed at 0.5 s. With etcd's defaults the pause had
been 1.3 to 2.0 s, and with an election timeout of 300 ms and attempts of 150 ms, 0.5 to 0.8 s.

## The client follows the leader

etcd's own client spreads calls over all members and learns of a death by timing out. A silent follower then swallows a
third of the calls, and a timeout short enough to hide that also fires under load, when repeating work is the worst thing
to do. So we use the generated gRPC stubs under a small router:

- All calls and watches go to the leader. A follower's death is not even noticed.
- The client asks every member for its term and its leader each 100 ms, and each 25 ms once the leader's answer is 100 ms overdue.
  It used to time every call as well, which [gained nothing](fewer-rules.md).
- A call is given up only when a better member is known. A call made during an election waits, and leaves the moment
  that there is a leader, so the client adds about 25 ms at most to the election.
- A write is never repeated, because its caller could not tell its own first try from a rival's.

## The election timeout

`go test ./internal/ledger/member -run '^$' -bench Pause -benchtime 20x`: three processes, the heads of 800 rooms, and a
writer that commits every 5 ms. The leader is frozen, so that nobody gets a reset. The longest wait of each of 20 trials:

| tick, timeout | least | median | 90% | worst |
|---|---|---|---|---|
| 10 ms, 100 ms | 109 ms | 140 ms | 192 ms | 218 ms |
| **20 ms, 200 ms** | 217 ms | 273 ms | 302 ms | 321 ms |
| 30 ms, 300 ms | 325 ms | 402 ms | 496 ms | 518 ms |

We took 200 ms. 100 ms is faster, and held no needless election in 40 s with the heads of 20,000 rooms either. But it sends twice
the heartbeats, and would leave nothing to spare between two sites 80 ms apart.

With 200 ms, a silent follower costs 8 ms (worst 16). A leader that
is stopped politely hands over, and forwards for 200 ms more: 13 ms (worst 25).

## Under load, with compaction

`-bench Steady`, heads of 600 bytes, 100 to a transaction, history compacted every 5 s, all on 3 or 4 cores and one disk:

| rooms | heads a second | for | commit p50 | p99 | worst | database | elections |
|---|---|---|---|---|---|---|---|
| 800 | 1,601 | 60 s | 1.4 ms | 8 ms | 22 ms | 17 MB | 0 |
| 8,000 | 16,000 | 40 s | 2.1 ms | 16 ms | 49 ms | 157 MB | 0 |
| 20,000 | 40,011 | 40 s | 7.7 ms | 128 ms | 286 ms | 386 MB | 0 |

The database is about 15 s of writes at every size.

## A slow leader

A leader whose syncs take seconds misses its heartbeats and is replaced. One whose syncs take 100 ms is not, and would
delay every commit for as long as that lasts. The same goes for a bad network. So five times a second each member works out
what a commit would take if it led, from a small sync and a round trip to a majority. A leader hands over when its last three
samples are all over 75 ms, and over four times the slowest of a follower's three. A link that is choked [needed more](the-ledgers-own-links.md).

## A wrong guess

Watches first asked etcd for their progress ten times a second, so that a reader could wait for any revision. No reader
needed that, and older versions of etcd are known to send such a notice ahead of events that are still to come. A
watch now goes by its events alone, and takes a new snapshot if it has been quiet for longer than the history.
