# How does an edge learn of a commit?

**The rule.** An edge reads a watched room's head when its next part is due, and reads nothing for a room that nobody watches. It now reads heads [through the commit logs](edges-and-the-log.md), and waits for the ledger's word of [a late room](late-rooms-at-the-edge.md).

## The problem

An edge must answer a blocked reload soon after the commit, cost nothing for a room
that nobody watches, never show an older feed than another edge has, and say at once
when it has lost the ledger. In the lab every room has a viewer, so at 20,000 rooms the
edges together follow 40,000 commits a second.

## The options

The first two were rejected on paper. The figures in this table are calculated.

| | cost at 20,000 rooms and 16 edges | when an etcd member goes silent |
|---|---|---|
| One watch on all heads | 640,000 events a second, mostly for rooms that the edge does not serve | the watch stalls without an error |
| A watch for each watched room | an event and a message for each part and edge | thousands of watches must be set up again, in the moment when etcd is weakest |
| Read the heads that are due | about 1.5 reads for each part and edge, 128 to a request | the next read goes to another member |

A watch also proves nothing about freshness: a new viewer's first playlist would need a
linearizable read anyway.

A feed is regular, so an edge knows when to look: part n is committed a fairly steady
time after its capture. Each room learns that lag. It grows by 10 ms after a look that
came too early and shrinks by 5 ms after one that did not, so two first looks in three
find the part. Every 40 ms, the rooms that are due and have a viewer waiting are read
in one request.

## What it costs

Up to 40 ms of the 4 s budget, and a little more when the guess is late. In virtual time
(`internal/edge/hls_test.go`), 200 viewers of one room cause the same 60 fetches for 60
parts as one viewer does, no part is served more than 80 ms after its commit, and an
unwatched room causes no read at all.

## The hold-back

`PART-HOLD-BACK` is all the slack that a viewer has in a failover, so we want as much as
4 s allows. A part is announced about 0.6 s after its last frame. hls.js plays 0.3 to
0.9 s further behind than the hold-back asks. That leaves 2.5 s with no margin at all.
We took 2.2 s, which hides a pause of 1.6 s.
