# What collapses when a host takes a third of the CPU?

**The rule.** An edge waits longer for a store that is only behind, while its other fetches succeed. Control, stores and edges need spare cores, since viewers stall when a busy host fills them.

## The problem

One run of `stock.yaml` (seed 25005) stalled its viewers for 57 s on a busy host. Its report was not kept, so we did not know whether a safety clause had broken too.

## The runs

We took CPU away with a real-time process on every core, the lab's too, in random bursts as steal does. Admission was off, and the lab lagged in all of these, so none is a verdict on time.
The first three are a third of `stock.yaml`, with 133 or 160 rooms.

| cores for control, stores and edges | taken | longest stall | never-excused clauses, and crashes |
|---|---|---|---|
| 2 | 40% for 60 s | 1.0 s | none |
| 1, which they fill | 40% for 33 s | **35.6 s**, with `capacity` broken as in the lost run | none |
| 2 | 60% for 30 s, in bursts of 90 ms | not judged: we ended the run in its read-back | no crash |
| 4, at full size, seed 25005 | 40% for 42 s | 3.2 s | none |

So the stall needs the shared cores to be full. At full size they use 2.9 of 4, and a host that is 1.4 times slower fills them for the whole run. That fits the lost run, and does not prove its cause.
The relays did as they should: they shed video, 94% of the audio stayed in time, and the feeds had over 99% of it.

## What feeds on itself

We then filled one shared core to three quarters, with 90 rooms of two and 900 viewers, and took half of it for 20 s. The mixers went on committing, with a mean lag of 64 ms. It was the edges that starved.

- **An edge abandoned a fetch after 1.5 s,** although the store was serving others. That closed a TLS stream, and the viewer's next request began the work again. A fetch now waits three times as long while others succeed.
  In one run each, an edge's refusals fell from 4,984 to 563, and the longest stall from 20.4 to 15.6 s.
- **Viewers give up after 750 ms, and connect to another edge.** Accepting and closing took a quarter of an edge's CPU. That is the players' rule, and an edge cannot change it.

Neither outlasts its cause. In both runs the roles were back at their usual CPU within 15 s.

## The scenario

`extra/busy-host.yaml` fills a cell and takes 35% of every server's cores for 30 s. It passed with no stall (seed 22, 171 rooms), on a host that stole up to 41% besides.

## What is left

A mixer has no work to shed, since its cost is the feed's. One that is 93% busy after another's death, and then loses a third of its core, falls behind by a quarter of that time, and
[is slow to catch up](../docs/known-issues.md#a-feed-that-has-fallen-far-behind-takes-as-long-again-to-be-live). That is calculated.
