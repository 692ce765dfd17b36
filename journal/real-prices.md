# The prices of real rooms

**Rule in force:** a real room books what its costliest number of speakers on air was measured to take. That is its ladder, more if video covers the whole canvas, and a large or a small camera for each tile.

## The problem

A mixer with two cores admitted seven or eight rooms of one 720p camera, and announced their feeds up to 7 s late. The tariff came from one measurement, of a landscape grid of six, where the cameras cover under two thirds of the canvas.
A host who is alone covers all of it, so x264 has more to do. They were booked at 0.23 cores.

## The measurement

`BenchmarkPricesOfRealRooms` runs the room of [the earlier benchmark](room-cost.md) with one to nine VP8 cameras. With simulcast, each sends the layer of our client's that the mixer asks for. Without, each sends 720p at 2.5 Mbit/s.
Portrait cameras are the same footage, turned. The figures are typical cores: CPU time, times the mixer's own benchmark of its core, which was 0.88 to 0.91.

It ran on four virtual cores of an EPYC whose other cores were busy, as those of a full mixer are. The same work varied by up to 20% either way, and six took 0.41 where a calmer host had given 0.29 to 0.34. These are medians of three runs:

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|---|---|---|---|
| landscape, simulcast | 0.35 | 0.26 | 0.34 | 0.39 | 0.36 | 0.41 | 0.47 | 0.47 | 0.43 |
| booked before | 0.23 | 0.26 | 0.29 | 0.32 | 0.35 | 0.38 | 0.41 | 0.44 | 0.47 |
| booked now | 0.39 | 0.39 | 0.39 | 0.39 | 0.39 | 0.41 | 0.44 | 0.47 | 0.50 |
| portrait, simulcast | 0.43 | 0.47 | 0.37 | 0.41 | 0.39 | 0.47 | 0.44 | 0.51 | 0.53 |
| booked now | 0.39 | 0.49 | 0.49 | 0.49 | 0.49 | 0.49 | 0.50 | 0.53 | 0.56 |
| landscape, one layer | 0.34 | 0.43 | 0.58 | 0.69 | 0.79 | 0.86 | 0.98 | 1.06 | 1.18 |
| booked now | 0.39 | 0.43 | 0.53 | 0.63 | 0.73 | 0.83 | 0.93 | 1.03 | 1.13 |
| portrait, one layer | 0.40 | 0.53 | 0.61 | 0.65 | 0.74 | 0.94 | 1.01 | 1.05 | 1.27 |
| booked now | 0.39 | 0.49 | 0.59 | 0.69 | 0.79 | 0.89 | 0.99 | 1.09 | 1.19 |
| booked before, for those three | 0.23 | 0.32 | 0.41 | 0.50 | 0.59 | 0.68 | 0.77 | 0.86 | 0.95 |

Other ladders had one run each. The table has what they took and what they now book, for 1, 4 and 9 speakers.

| ladder | simulcast | one layer |
|---|---|---|
| 1080p above the default | 0.81, 1.13, 1.05; books 0.86, 0.99, 0.99 | 1.01, 1.29, 1.70; books 0.86, 0.99, 1.49 |
| 360p at 600 kbit/s | 0.11, 0.13, 0.18; books 0.18, 0.19, 0.34 | 0.20, 0.56, 1.11; books 0.18, 0.47, 0.97 |
| 180p15 | 0.03, 0.07, 0.12; books 0.14, 0.15, 0.30 | 0.15, 0.51, 1.05; books 0.14, 0.43, 0.93 |

## The model

A room is 0.025 cores, and its rungs 1.1 µs for each macroblock and 22 for each kbit. The rungs count 1.3 times where video covers the canvas. A large camera is 0.10, and a small one 0.03.
With simulcast, the grid's geometry says up to how many speakers need a large layer: one in landscape, two in portrait, and four at 1080p.

The price never falls as speakers join, because any of them may be muted or backstage. So a room of two books a third more than it takes with both on air.

## What was left

- **Small ladders with simulcast are overbooked,** by two to four times, since their tiles take the 180p layer. A third price of camera would mend that, but such a room would then guarantee next to nothing to a sender that has one layer.
- **The 1080p ladder is underbooked by up to a quarter** in its one run, without simulcast. It needs more runs on a calm host before it gets a term of its own.
- **A spotlit speaker's surcharge is gone.** Every simulcast room used to book one large camera on top of its grid. The others' tiles are then so small that the price of one speaker covers it. That was reasoned, and not measured.
- **A room with `whole_tracks`** was booked for small cameras, though its relays send the largest layer and the mixer shows that. It is now booked for large ones.

## Tests that changed

Three package tests and one end-to-end test had the old price of one speaker in their numbers. Each was scaled to keep its situation: as many rooms on as full a mixer, and a camera at the same multiple of its price.
