# How does an edge serve another cell's feed? It fetches from that cell's edges, as a CDN would

**The rule.** An edge fetches each playlist and part of another cell's room once, from an edge of that cell, however many viewers ask. It stays connected to two
of that cell's edges, which each send a heartbeat every 100 ms. It asks the second when the first falls silent for 300 ms, answers 503, or is 300 ms late, and then stays
with whichever answered. It never reads another cell's ledger or stores. The code is in [`edge/cells.go`](../internal/edge/cells.go) and [`upstream.go`](../internal/edge/upstream.go).

## The problem

A service has one space of feed URLs, so a viewer may come to any edge. The largest room has 50,000 viewers, more than one cell's edges are sized for. And the loss
of a cell, or of one of its edges, must cost nothing to viewers who are not using it.

## The options

Only the last was built. The first two were rejected on paper.

| | |
|---|---|
| Redirect to the room's cell with a 307 | It leaves a star room's whole audience on one cell's edges. |
| Read the other cell's ledger and stores | Every edge becomes a client of every etcd, and the [stamps](stamps.md), which tie a node to one ledger, would need exceptions. |
| **Fetch from one of that cell's edges** | The room's cell sees one more viewer for each edge elsewhere. A dead edge and a blocked reload look alike, so it needs heartbeats. |

## What it costs

Two cells with one edge each, on one machine of 8 cores, for about 30 s. All rooms are in the first cell, and each viewer draws an edge. One run each; the host stole up to 8%.

| rooms, viewers | answers by the far edge | its requests to the room's cell | its CPU | answers by the near edge | its CPU |
|---|---|---|---|---|---|
| 1, 10 | 813 | 118 | 0.9 s | 589 | 0.9 s |
| 1, 200 | 10,560 | 126 | 1.2 s | 12,889 | 1.4 s |
| 1, 4,000 | 221,216 | 137 | 7.7 s | 242,591 | 8.0 s |
| 60, 120 | 10,152 | 6,399 | 3.5 s | 16,574 | 4.8 s |

A watched room costs its cell four requests a second for each far edge, whatever the audience. A crowd costs the far edge what it costs the near one, about 30 µs an answer.
A room with few viewers is the dear case: about 0.4 ms for each fetch, on top of what the near edge pays to serve it. So small audiences are cheapest at their own cell's edges.

One client at each edge followed the same feed for 35 parts. The far one had each part 0.4 ms later at the median, and 1.1 ms at worst. Between sites, expect half an
RTT for the playlist and a whole one for the part, since a part is fetched only when a viewer asks. That was not measured.

## When the upstream edge fails

The lab gives a far edge's viewers no excuse for a fault of the edge that it fetches from.

The first design, at `6b65797`, kept one upstream and left it only when its heartbeats stopped. That handles a death. But an edge that has lost its ledger, or has a slow link, goes on
sending them for a while, and a viewer who leaves one far edge may come to another that fetches from the same. So we added the standby.
`cells-sick-upstream.yaml` has 480 viewers on the edges of four cells, and gives each fault to each of the room's two edges. One run each:

| longest time between two announcements at a probe (a part lasts 533 ms) | one upstream | with a standby |
|---|---|---|
| cut from control | 1,986 ms | 807 ms |
| 400 ms of delay each way | 1,290 ms | 737 ms |
| cut from the stores | 634 ms | 594 ms |
| capped at 3 Mbit/s | 1,576 ms | 806 ms |
| farthest that any viewer was behind | 3,396 ms | 3,275 ms |
| longest hold | 0 | 0 |

We expected the first design to break `hold` here, and it did not: viewers found their way to the healthy near edge before their buffers ran out. We kept the standby because a gap of 2 s uses all
of a viewer's buffer, and because its connection is open already, which between sites saves the handshakes. It can double the requests to a cell that is slow as a whole, and never more.

In `cells-upstream.yaml` the upstream is killed, paused, drained, cut and degraded under 400 viewers, and nobody's picture held. When it was cut from the far cell alone, announcements were at most
739 ms apart. When it died they were 1,285 ms apart, which is what a viewer of the dead edge itself waits.

## What the lab's cells found elsewhere

- **Three dead nodes in a row.** Clients go through their URLs in order, and those come cell by cell. With a cell lost, a speaker of a healthy one could wait 400 ms at each of three nodes, and 15
  joins in `cells-lost.yaml` took over 2 s (p99 2,301 ms). The Go client now alternates between the halves of a list of more than three (p99 1,623 ms). The JavaScript client still goes in order.
- **An edge that had just started** could have answered 404 for another cell's feed, until it had read the directory. We saw that in the code, not in a run. It now reads the directory first.
- **Four mistakes of the lab's own.** Each failed a run in which no client got less than was promised.
  - A cell that is cut from its speakers records 15 s in which nobody moves. Its viewers jump over that, but the judge had them sit through it after the outage. The freeze keeps its length, and now ends when the probe was past it.
  - When all mixers die the feed has a hole. The probe played on from the first part after it, with no buffer from then on, and stalled for 1 or 2 ms. It now waits for a live end, as other viewers did.
  - A fault in one cell was charged with all the signaling in another, which was rebalancing: 13 requests for one displaced speaker. It is now charged with those of the speakers that it displaced.
  - A listener still receives from a relay that it has left. A kicked speaker's frames counted against the relay that the listener was sending to, and now count against the one that forwarded them.
    This one needs no second cell. With many kicks and a degraded relay in one cell, the old judge found 7 breaches, and the new one none.

## What is left

An edge stays with an upstream that works, so after a failure the far edges of a small cell all fetch from one survivor. A download through a far edge is not resumed if its upstream
dies: it stalls for a minute and ends, and the client goes on with a range.
