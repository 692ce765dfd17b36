# How does an edge wait for a room that is late?

**The rule.** An edge [polls](edge-polls.md) a room's head when a part is due. After two reads that miss the part, it stops polling, and watches that one key.
Each event of the watch is only a hint, which causes an ordinary read. Those reads go apart from the polls. The head is also read once a second, whatever the watch does.

## The problem

An edge read every room whose part was due, every 40 ms, until the part came. A room that is on time takes 1.35 reads a part, or under 3 a second. A late one took 25 a second.
So a mixer's death multiplied the edges' reads by seven or eight, just when the ledger had the placements, the claims and the first commits to apply.
Polls ran one at a time, so a room that was on time also waited for all those reads.

## The options

| | reads of a late room | its first new part waits | |
|---|---|---|---|
| Poll every 40 ms, as before | 25 a second | 20 ms on average | |
| Poll every 200 ms | 5 a second | up to 200 ms | Still more than a room that is on time. |
| Poll once a part | 2 a second | up to 500 ms | That is a third of the players' reserve, in a takeover that needs all of it. |
| Poll a sample, and all when that finds a part | 2 a second, and about 7 more for each room (calculated) | about 100 ms | It fails for one late room among others. |
| One watch on all heads, while any room is late | none | nothing | One late room would send every commit of the cell to every edge. |
| **A watch on each late head** | 1 a second, and 1 for each commit | one read | Built. |

Only the first and the last were built. We had turned watches down for all rooms, because thousands would have to be set up again at each election. That still holds for the late ones,
but a watch that is missing costs only time: the read once a second renews the lease, and finds the part.

The edge takes no head from an event. A read is fenced and proves that the edge is current, and a watch is neither. The watch's creation counts as a hint, since a commit may have come between the last read and the watch.

## Measured

In virtual time, for one room (`TestALateRoomTakesNoMoreReadsAndIsAnnouncedAtOnce`). Each figure is followed by that of a room that is on time for as long. The part was announced 1 ms after its commit in all cases.

| late by | reads, one edge | reads, eight edges | requests to the owner, eight edges |
|---|---|---|---|
| 2.5 s | 6; 8 | 7; 8 | 42; 84 |
| 5 s | 8; 16 | 10; 16 | 72; 168 |
| 20 s | 23; 56 | 29; 56 | 246; 588 |

In a storm of 400 rooms on eight cores, the two edges read these many heads in each half second from the death on. They read about 620 before it.

| | | | | | |
|---|---|---|---|---|---|
| polling | 2,685 | 4,721 | 2,029 | 619 | 598 |
| hints | 1,207 | 1,032 | 1,046 | 1,255 | 557 |

**So a room that is late for only a second or so still takes more reads than usual,** up to twice as many: two misses, the watch's creation, and each of the commits with which it catches up. The edges' CPU did not measurably change at that size.

## Wrong guesses

- We first made the reads of each second in the polls. A test with a ledger that is slow for the late rooms showed a bystander waiting 150 ms behind them.
- We then sent all hinted reads apart. But a room that is on time misses twice now and then, and it then waited behind 2,000 late ones. A room that is less than a part behind now stays with the polls.
- An edge that does not own a room asked its owner every 170 ms, and each time the owner read the head to prove that it was not stuck. For a late room the owner now holds the request for 500 ms, and any read that has succeeded meanwhile is its proof.

## What it costs

An edge whose rooms are all late notices the loss of the ledger up to a second later. If a late room's owner hangs, another edge waits 650 ms for it, and not 300.
