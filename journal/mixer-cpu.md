# How near can a mixer get to its fixed work?

The fixed work of a standard room of 6.3 speakers is about 2,400 units a second, and a unit takes 1.17 µs here. No design
can make that less, so a core carries at most 350 rooms, and all that we can win is the rest. The target was 1.6 times the
fixed work.

## Decided before measuring

- **Compose a part at once**, rather than a frame at a time. A room is then touched twice a second, not fifteen times.
- **Draw with motion vectors.** A delta frame of nine moving faces is a few hundred bytes and no pixel is ever touched.
  Padding, which is one copy, makes up the rate.
- **Write the fMP4 header by hand**, into a gap before the samples, so that they are encoded in place. We did not time
  the library's writer against it. The verifier reads our fragments with the library, so it checks our writer too.
- **Compress the sound**, although that costs more CPU than storing it. Raw FLAC is 128 kbit/s, more than a whole thin
  feed, and by calculation would have nearly doubled what 50,000 viewers download.

## Measured

One mixer on one pinned core, with real relays and stores, on a machine shared with other runs. The ratio is all the
mixer's samples over those in the fixed work.

| | rooms | core | ms per room-second | ratio |
|---|---|---|---|---|
| first version, `pprof` | 200 | 74% | 3.7 | 1.23 |
| packets sorted once a part, cheaper pictures (`2269d5d`), `pprof` | 240 | 85% | 3.5 | 1.19 |
| the same run, `perf`, while the heap still grew | | | | 1.24 |
| later, across network namespaces with the whole machine busy, `perf` with stacks | 210 | 84% | 4.0 | 1.32 |

On a quiet machine of another make, `forward.yaml` gave 1.13. So the rest of the machine matters more than anything that we changed: what is not fixed work is mostly cache misses, and
those get dearer when the neighbours are busy. In the last run, for each 100 of fixed work:

| pictures and names | kernel | aligning | Go's runtime | sound | TLS | copies | trunk | driver | packs | other |
|---|---|---|---|---|---|---|---|---|---|---|
| 5.3 | 4.9 | 3.8 | 3.6 | 3.5 | 2.8 | 2.4 | 1.4 | 1.4 | 1.3 | 1.5 |

No single function is above 2. `BenchmarkRooms` runs the part without a network.

## What helped

- **Sorting packets once a part.** Putting each packet in its track as it came cost 4.1% of the mixer: 500 ns a packet,
  for a chain of pointers into a room that had long left the cache. Now a run is only appended to its room's tray, and is
  sorted and decoded where it lies. The two steps together are 2.9%.
- **Sharing the trays' memory.** Growing a buffer for each room allocated 225 MB for 240 rooms, all of it fresh pages, and
  a takeover would do so at the worst moment. Trays now take 64 KB sheets from one pool.
- **Skipping what moves with its neighbours**, and one code for a run of flat macroblocks: encoding a segment went from
  150 to 112 µs beside its fixed work. Gathering Rice codes in registers and copying a lone voice took about 20 µs more off.

## What did not

- **A bit writer with no branch**: 125 µs against 117, within the noise. We kept it only because it is shorter.
- **Huge pages**: 10% of the benchmark's 340 µs at best, which is 1% of the mixer, and not seen in a whole run.

## What we did not try

Two chains of the fixed work would run side by side in the time of one, since each is bound by latency. That is a gain no
codec offers, so `synthetic.Work` is never inlined and runs one chain. Nor do we skip decoding a frame that came too late
to be shown.

## Is 800 rooms within reach?

On a Xeon, the three mixers that are left in `main.yaml` are 90% busy with 745 rooms, and the relays only half. The mixers' profile is 79% fixed work. For each 100 of their time:

| from the trunks | sorting packets | pictures | encoding sound | decoding sound | to the stores | packs and commits | other |
|---|---|---|---|---|---|---|---|
| 4.8 | 2.2 | 2.1 | 1.6 | 1.4 | 1.8 | 1.0 | 6.0 |

800 rooms would take 97% of three cores, 77 points of it fixed. To carry them with today's slack, a third of all the rest must go, and no function has over 1.8%.
We tried [the relay's trick](prefetching.md), and asked for a room's speakers, lists and record headers before composing it. `BenchmarkRooms` gave 3,082, 3,068 and 3,066 µs a room
and second, run alternately with 3,081, 3,088 and 3,082. That is 0.4% for 60 lines, so we left it out.

## One copy of each packet

With the speakers' tracks, a mixer copied each packet twice and took 2.2 times the memory. At 160 standard rooms its live heap was 41% the keeper's blocks, 16% the aligner's slabs and 14% the keeper's lists,
and the collector let that double. The target was 3.6 ms a room and second, from 4.25. **It is missed:** the CPU fell by 2% in the one quiet run, and the memory by over a quarter.

- **The aligner pins the keeper's blocks,** and has none of its own. It prefetches each run as it sorts, so that the headers and the checksums do not each wait for memory.
- **The keeper remembers how far a flow is settled.** It had scanned two seconds of cold packets three times for each part.
- **A frame's packets are placed once,** not one by one.
- **The collector runs at `GOGC=40`.** The blocks hold no pointers and are used again, so slack for them bought nothing.

In `BenchmarkRooms`, all that is not fixed work went from 29 to 22 for each 100 of that (one profile each; the first three changes together). Whole cells, before and after, in millicores a room and MB:

| run | CPU | memory | memory at `GOGC=100` |
|---|---|---|---|
| 200 standard rooms, on 8 of 32 busy cores of an EPYC | 4.65, 4.57 | 577, 419 | 528 |
| 500 thin rooms, likewise | 1.71, 1.74 | 576, 364 | 461 |
| 100 standard rooms, side by side on 4 cores each, twice | 5.73, 5.22; 5.54, 4.87 | | 609, 450; 550, 370 |
| 220 thin rooms, likewise | 1.66, 1.60; 1.81, 1.84 | | 257, 216; 264, 217 |

The side-by-side standard runs flatter the change: their relays, which had not changed, were 4 and 7% cheaper too. Two more pairs of the large runs were spoiled, as the host took 15 to 42% of all CPU.
The collector's setting alone cost nothing that showed: 4.57 against 4.56.

What is left is flat. Beside the fixed work, trunks and TLS are about a tenth of a mixer, and nothing else is over 2%. Most of the memory is each camera's frames back to its keyframe, without which a late frame would not decode in its track.
Blocks for each stream, in place of each room, would save about a fifth of that by calculation, and were not built.
