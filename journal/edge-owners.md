# How do more edges add no load on the ledger and the stores?

**The rule.** A room has two owners among a site's edges, by rendezvous hashing. The others ask an owner for its head and its live parts, and
read for themselves when none answers in 300 ms ([owners.go](../internal/edge/owners.go)).

## The problem

Every edge [polled](edge-polls.md) each room that it showed, and fetched its parts. A popular room on 16 edges cost 16 times the reads.

## The options

| option | outcome |
|---|---|
| Send viewers to the owners, by a redirect | Not built. Two edges cannot carry 50,000 viewers, and stock players keep the first URL. |
| Treat the owners as [another cell's edges](another-cells-feed.md), and pass on whole answers | Not built. It needs heartbeats between all pairs of edges. It also loses what an edge does for [a new viewer](first-picture.md) on a slow link, since it would not know the feed. |
| Poll the owner in batches, as the ledger is polled | Not built. Two edges that own each other's rooms wait for each other's polls. If the owner reads at once instead, the ledger gets more requests than before (calculated: 3,200 a second for 16 edges, against 400). |
| **Ask the owner for one head when its part is due, and for bytes by their reference** | All else in an edge stays as it was: leases, stalls, the first picture. |

The owner holds a request for a head for at most 150 ms. So a silence of 300 ms always means a sick owner, and never a feed that stands still, and there are no heartbeats.
An owner passes on what is left of its lease, so a deletion still waits out every edge.

**A wrong first version** answered "no new part" from what the owner last knew. An owner that was cut from the ledger then held up other edges' viewers until it had
noticed, and nothing excuses that. Now that answer needs a read from the last 150 ms.

## The figures

One room for 60 parts, with a viewer at each edge, in virtual time (`go test ./internal/edge -run MoreEdges -v`):

| edges | reads of the ledger | reads of the stores | latest part, after its commit |
|---|---|---|---|
| 2, which both own it | 170 | 120 | 29 ms |
| 3, 8 or 32 | 171 | 120 | 29 ms |

`scenarios/extra/owners.yaml` kills, pauses, cuts off and degrades one of five edges in turn. It kept every promise in its one run. Only the degraded edge's own viewers stalled.

## What it costs, and what is left

- A room that is watched at only one edge, which does not own it, now takes work on two. We have not measured that.
- A new viewer still causes a read of the head, shared with all who come within 5 ms. So an owner's reads grow with the rate of arrivals, up to 200 a second for all its rooms together.
- Replays and downloads are read by the edge that serves them.

## The long tail

780 rooms with 3,400 viewers took 6.4 cores on eight edges. In a smaller copy, about half of that was net/http's HTTP/2 between the edges: two requests for each part
and borrowing edge, each through five goroutines and several writes.

| option | outcome |
|---|---|
| One HTTP request for each owner and poll | Not built. A poll has under two rooms for each owner (calculated), so there is little to share. |
| Owners push heads to subscribers | Not built. Silence would no longer show a sick owner, so it needs heartbeats. |
| **The same questions, as frames on [one stream](../internal/wire/calls/calls.go)** | [A third off the edges' CPU](cost-of-a-viewer.md#each-change-alone), with parking. Holds, leases and patience are as they were. |

An edge of 0.7.0 has only the HTTP routes, and this build only the stream. During an upgrade each passes over an owner of the other kind, and reads for itself.

## An edge's CPU on the main job

The target is 0.7 millicores a room on `main.yaml`, from 1.4, and it is **missed**. That scenario has two edges, so both own every room.

We profiled its audience without its speakers: 200 rooms of one, and 1,110 viewers, on three cores of a busy machine. The edges took 1.84 and 1.89 mc a room.

| share | of |
|---|---|
| 22% | `writev`, one for each answer |
| 19% | fetching parts from the stores |
| 18% | Go's scheduler and its monitor, going to sleep and waking |
| 8% | reading from sockets, the stores' included |
| 8% | finding the answer, playlists included |
| 8% | polling the heads |

The answers' `writev` alone is 0.4 mc there, and a viewer's four requests a second are fixed by LL-HLS. With one thread for Go code the edges took 1.60 and 1.46, in runs where the other roles also took 5 to 10% less.
We did not keep that, though an edge [now keeps two](cost-of-a-viewer.md#each-change-alone). It would need a governor to add threads when an edge's neighbour dies, and one thread gets less of cores that are shared and full, which is when the edge needs them.

## A mistake, found by reading

An edge orders an owner's answer and its own read by when each began, but one that began later may have been answered first. An older head could not shorten a live feed. It could replace one that had ended, though,
which one reader at a time never did, and a playlist would then have lost its last parts and its end for a moment. An ended head now stays.
