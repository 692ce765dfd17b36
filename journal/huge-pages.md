# Why is a packet so much dearer among thousands of speakers than in a benchmark?

**The rule.** Relays, mixers, edges and the lab's workers ask the kernel for huge pages for their heaps.

## The problem

With 400 thin rooms the lab spent over 20 us of CPU on each packet that its speakers received, and `storm.yaml` has 2,200.
The profile was flat. System calls were 28%, and the rest was spread over functions that do next to nothing: 5% in a loop
that compares ten times, 3% in a store to an array, 4% in drawing a random number. That is what waiting for memory looks
like. Each speaker is touched every few milliseconds, after thousands of others, and is never in the cache.

## What a miss costs

We followed a random chain of pointers through memory, on the busy virtual machine that runs our tests:

| memory | 4 KB pages | 2 MB pages |
|---|---|---|
| 1 MB | 11 ns | 10 ns |
| 16 MB | 71 ns | 43 ns |
| 128 MB | 256 ns | 150 ns |
| 1 GB | 521 ns | 242 ns |

So half of a miss is the walk through two sets of page tables. The machine grants huge pages only to those who ask
(`madvise`), as many distributions do, and Go's runtime does not ask.

## Asking

The heap's mappings are made as it grows, and a new mapping has no mark. We could mark them again on a timer, and leave
what was touched meanwhile to the kernel's slow background merging. Instead `internal/sys/heap` allocates 4 GB at the start
without touching it, marks that, and frees it. The runtime keeps the mappings and grows into them. A test fails if a
later runtime stops doing so.

We ran two of each process side by side, one with the mark and one without, under equal shares of 200 standard rooms on
5% links. These are CPU seconds in 18 s, from one run:

| | user, without | user, with | system, without | system, with | in all |
|---|---|---|---|---|---|
| lab worker | 19.4 | 14.6 | 6.5 | 6.3 | -19% |
| edge | 2.0 | 1.5 | 0.9 | 1.0 | -13% |
| relay | 6.3 | 5.1 | 3.2 | 3.4 | -10% |
| store | 0.8 | 0.8 | 0.9 | 0.8 | -2% |
| mixer | 7.1 | 7.2 | 0.3 | 0.8 | +8% |

Resident memory did not grow, but for the store's (187 against 150 MB). The mixer's time is its fixed work, which stays
in registers. So relays, edges and the lab's workers asked, and the others did not.

Mixers ask too since [a later measurement](mixer-cpu.md#halfway-to-the-fixed-work), which took a mixer's other time over its fixed work, and so did not depend on the two cores' speeds.
