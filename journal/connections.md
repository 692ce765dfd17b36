# At its limit of connections, whom does a node turn away?

**The rule.** Nobody. A newcomer evicts the connection with the highest score: its time since it last completed a request, times
a weight for what it has shown (1,024 for nothing, 32 for a whole request, 1 for an admitted speaker's signaling), times the
logarithm of the connections that its address holds. All ports of a process share one [pool](../internal/sys/connlimit), of nine tenths
of its open files. A connection leaves the pool once it has proved to be a node of the cell.

## The problem

`POST /healthz` with a `Content-Length` and no body was held for ever, since only headers had a deadline. Enough of them used up
the process's files, and the embedded etcd died of that. Deadlines alone do not cure it: a client reconnects faster than any deadline closes.

## The options

Only the last was built. The others fail on paper.

| | why not |
|---|---|
| Stop accepting at the limit (`netutil.LimitListener`) | It saves etcd, but whoever fills the pool has locked everyone else out. |
| A limit for each address | A CDN's or a NAT's address carries thousands of honest viewers, and the lab's carries 17,000. |
| Evict the oldest connection | A viewer's connection is an hour old. |
| Evict the longest idle | At 20,000 new connections a second, a pool of 4,000 turns over in 0.2 s, and a viewer waits 0.5 s for each part. |
| Always evict the unproven first | If the pool is full of connections that made one request, each newcomer evicts the newcomer before it. |
| A small pool for each peer port | When a relay dies, control opens connections to the others by the thousand, and they would evict each other. |
| **One pool, one weighted score** | A full pool is sorted once for every 1/64 of it that is evicted. |

A request costs one read of the clock and two atomic stores. The wrapper embeds the TCP connection, so the edge's lane keeps its `writev`.

## The figures

One edge, 20 thin rooms and 2,000 viewers, on a shared machine. The floods came from the viewers' own address, for 15 s.

| | |
|---|---|
| The edge's cores with no flood, three pairs of runs side by side | 0.21, 0.24 and 0.21 before; 0.21, 0.27 and 0.22 after. The machine was overloaded in the last two pairs, and the lab called three of those four runs invalid. |
| 6,000 bodiless POSTs that reconnect when closed, at both the edge and a control node, with 4,096 files each | About 20,000 evictions a second on each. Every promise held, and no viewer stalled. |

## The same class at the edge

**Downloads** had eight places, held until the last byte. Now the eight bound only reads from the stores, and a pool of 128 with the
same rule bounds memory. Each `HEAD` or range also read the recording's whole index, which is now worked out once and extended.

**Made-up room ids** each cost the ledger a read. We expected 10,000 connections of them to time out the edge's polls. They did not:

| 10,000 connections | ids a second | control's cores (0.6 without) | the edge's (0.24 without) | a real room's first viewer waits |
|---|---|---|---|---|
| no bound | 95,000 | 1.7 | 3.3 | not measured |
| 400 lookups at a time | 8,400 | 0.95 | 0.8 | 0.9 s |
| **and a miss that had to queue is answered after 3 s** | 3,000 | 0.7 | 0.45 | under 0.1 s |

The last column is from a test in virtual time, with 8,000 connections. The first bound protected the ledger by making an honest viewer
queue behind the flood, which is the very fault that it was meant to cure. A flood that reconnects for each id still causes that queue.

## A flood that is fresher than a speaker

The floods' test later failed in three of twelve runs, six at a time: a signaling stream was closed. By our reading, a flood on loopback can turn a small pool over in milliseconds, so that its
connections' weighted silence is less than the second between a stream's pings. Now an authenticated client that has made progress in the last 10 s is evicted only after all others. The same twelve runs then passed.
