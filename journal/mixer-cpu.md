# How near can a mixer get to its fixed work?

**The rule.** A room has one copy of each packet, and one cache line beside it. Whatever a part or a batch will touch is asked for in advance, and a room that is behind costs no more for that.
The fixed work runs as it is written. A full mixer of standard rooms takes [1.35 times that work](#halfway-to-the-fixed-work), and the floor is about 1.1.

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

## The target of 3.7 is still missed

130 standard rooms on one core took 4.2 millicores each, of which 2.85 were fixed work. The rest is as flat as before: the trunks 6% of the whole, the speakers' tracks 4%, and the cameras' checksums, the packs' way to the stores, the pictures and the placing of packets about 2% each.
A round no longer looks into every room's subscriptions unless a relay is late. That look had been about 1% of a mixer of thin rooms, and the gain was not measured.
`work_test.go` in `internal/media/synthetic` now holds the fixed work's source to its definition, since no checker of a feed could see interleaved chains.

## Halfway to the fixed work

On a virtual Xeon, the fixed work of a room of `main.yaml` took 3.55 millicores, and the whole room 5.2. So the mixers bound that scenario at 570 rooms, before the relays did. A miss of the cache took 240 ns there, and the third level did not help.

**Method.** The host's speed drifts by 6% within minutes, so every figure here is a mixer's other time *for each 100 of its fixed work*, by `perf` at 2 to 5 kHz. That repeats to about 0.5.
"Benchmark" is `BenchmarkRooms`, with the builds side by side on four quiet cores. "Cell" is two mixers of two builds in one cell, with a core and 120 rooms each, and leaves out the kernel's 5. Each figure is one run.

| change | benchmark | cell | |
|---|---|---|---|
| before | 27.0 | 46.6 | |
| huge pages | | −1.7 | Resident memory rose by 9%, and page faults fell to 2% of a takeover. |
| capture bounds in four fields | −2.7 | | Go keeps only such a struct in registers. With five, each step of the estimator went through memory. These were on busy cores. |
| 64 bytes for each packet in the keeper, not 152, and a run's header in its block | −1.0 | | Likewise. With blocks of 32 KB, not 64, the live heap fell from 197 to 148 MB. |
| the painter, the sound, slabs, and prefetching the aligner's state | −2.1 | | `TestTheBytesOfCamerasAndFeedsNeverChange` holds the output to that of the old code. |
| all of those | 20.8 | 37.7 | |
| prefetching the lists that a part will *write* | −1.0 | | A write to a cold line holds up each later copy of a struct, since that cannot be forwarded from the store buffer. |
| that, the usual motion of a face from codes made once, and prefetching the next room on a trunk | | −2.2 | A batch had followed a dozen pointers, 20 times a second. |
| prefetching a block's next space | −0.4 | | This and the next are by the functions' own samples. |
| a table of Rice codes, and no scan of a flow that can forget nothing | −0.3 | | |

A full mixer of 208 rooms had 35.5 with the kernel, before the last two lines, where the old build had 46. Later mixers of 184 and 189 rooms had 34.2 and 35.0, and took 4.7 and 4.6 millicores a room, in place of 5.2.
With the 2.64 of fixed work on an EPYC it would be 3.6 if the ratio held, but it was 55 there and not 46, so expect 3.75. **We have not measured that.** In `storm.yaml` on an EPYC, the mixers of thin rooms took [0.85 of e6d77022's CPU](runs/storms.md#1bddd701-against-e6d77022).

The benchmark for admission now has senders' clocks and watermarks, without which the estimator had done nothing. It takes about 1.14 times its fixed work, which is 0.84 of a full mixer's cost.
`benchmarkShare` stays at 0.8, since the benchmark keeps its fastest round. It gave 206 to 208 rooms of six, and the same mixers then carried 190 to 210, by what their host stole.

### What is left

| for each 100 of fixed work | | the floor, by calculation |
|---|---|---|
| the trunks: AES 2.1, the kernel 1.1, copies 1.9, finding the room 1.2 | 6.3 | 3.7 |
| the feed's pictures and sound | 5.9 | 2 |
| aligning | 5.0 | 1.5 |
| packs and commits: AES 1.1, the kernel 0.8, checksums 0.5, heads and the ledger 3 | 5.4 | 2.5 |
| the cameras' checksums, and decoding sound | 3.5 | 1 |
| the keeper of tracks | 3.5 | 0.5 |
| rounds, changes of seats, the collector and the scheduler | 5.9 | 1 |

Nothing but AES is over 1 by itself. Each byte of media must be written to cold memory once and read from it once, which is 1.8, since it has to be held back to its keyframe.

### Lateness made work

In a run of `main.yaml` that overfilled the mixers, they had 79 for each 100. A mixer that fell behind could not recover.

- **Each part placed the room's whole backlog again,** which was 19 of those. A packet that is dated over a second after the part now keeps its relay's bounds until then.
- **Each part moved the rest of the backlog up.** A long queue now stays where it is.
- **A room that was 0.3 to 0.7 s late copied most of its packets,** because the aligner unpinned its blocks after two parts. It now does so when the feed has passed them. That had been 2.3.

A mixer with 107% of what it could do had 42 before that last change, and one with 103% had 36.7 after it.

### What we left out

| | why |
|---|---|
| One index of packets for the aligner and the keeper | They differ in what they take, for how long, and in what counts as a duplicate. The second parse costs 0.3, and the keeper's whole list now 1.5. |
| Reading a trunk straight into the rooms' blocks | It saves only a copy within the cache, 0.4. One still camera would then pin the blocks of all rooms. |
| A read buffer under TLS | By the profile it saves 0.5 of system calls, and costs 0.3 in a copy. |
| Prefetching the portraits | Measured: 0.1. |
| Prefetching the keeper's lists before the decoding, and not after | Measured on busy cores: 0.7 worse. |
| Prefetching a frame's payload under the fixed work of the frame before | The processor looks about 100 ns ahead, which hides a third of 0.9. |
| Batches from the relays every 100 ms | It would save about 1, and put viewers 25 ms further from live. |
| A checksum on wide vectors | The one library that has it turns it off, as no faster. |
| Raw sound in a standard feed, which is padded anyway | It would save 1.2, but a reader proves a part by encoding it again, and old recordings must still pass. |
