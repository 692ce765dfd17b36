# What does a full relay cost?

**The rule.** A node's speed is its rooms' *marginal* cost: their prices, with a credit for setting rooms up, over its CPU time less a fixed tenth of each loop's core.
Rooms are booked to 54% of that and guests to 59%, so a full relay is 64 to 69% busy after a death. A relay that is already that busy, or nearly late, may lower its speed but not raise it beyond the guests' speed.
Readings are averaged over 8 s, and forgotten as fast as the load changes. A room's price has a large part for each speaker and a small one for each pair, for each kind of client.

## The problem

Admission erred both ways. `main.yaml` could be refused one of its own 400 rooms, with relays that were half idle after both deaths. Yet three relays of one core took 255 small rooms of stock clients, which opened with one host and filled later, and after a death 9% of their video was late.

All figures are from virtual machines of 32 cores, an EPYC (Milan) that did nothing else and a shared Xeon (Emerald Rapids). A build with one more log line gave each node's CPU, credited work and handshakes for each second.
A millicore (mc) is a millisecond of CPU a second. *Work* is in millicores of price.

## The prices had the wrong shape

Two relays of one core each carried rooms of one size at 5% loss, with the tick held at 80 ms and admission off, for one run each on the EPYC. The table has their CPU together, less 110 mc that they used whatever the size, for each room.

| speakers | 1 | 2 | 3 | 4 | 6 | 9 |
|---|---|---|---|---|---|---|
| our client, mc | 0.74 | 1.53 | 2.57 | 3.65 | 6.2 | 10.7 |
| over the old price, where six of ours is 1 | **1.64** | **1.35** | 1.25 | 1.14 | 1 | 0.86 |
| over the new | 1.01 | 0.96 | 1.00 | 1.00 | 1 | 0.98 |
| stock clients, mc | 0.83 | 2.2 | 4.08 | 6.19 | 11.7 | 22.5 |
| over the old price | 1.22 | 1.29 | **1.32** | 1.29 | 1.26 | 1.21 |
| over the new | 0.93 | 0.99 | 1.03 | 1.01 | 0.99 | 0.96 |
| thin, our client; stock | | 0.65; 0.84 | | | 2.2; 3.55 | 3.75; 6.26 |

Our client costs 0.73 mc for each speaker and 0.06 for each pair. So **70% of a room of six is its connections,** and only 30% is forwarding, where the old price had 44 and 56.
A stock client costs 0.88 and 0.21, so its surcharge is nearly all for pairs, and is 90% for a room of six where 50% was booked. The relays now weight their count of stock listeners by the size of the room.
The mixers' 2.1 mc and 0.32 for each speaker are within 7% of their price at every size, which stays.

A gauge hides a wrong price as long as the mix of rooms stays the same. It did not here, because the rooms grew, and because **guests went by the best speed ever shown,** even if that was a benchmark which the rooms had refuted.
Guests now have a speed of their own. It is the best, up to 1.12 times the rooms' speed of the last 8 s or so. At first it was 1.08 times, and could not rise again while a relay was full. The handshakes of a failover then took 6% from it for good. Placement keeps the best, or a slow host would leave a dead node's rooms with nowhere to go.

The relay meters a room by counting its packets, and those counts have the old shape. With the new prices, a room of two could send 40% more before it was cut back, and an ordinary room of nine was cut back in a failover.
So the counts are now scaled by the price over an ordinary room's counts, and every allowance is the same number of packets as before. The gauge no longer uses them. A room earns its price for the share of its seats that send a whole stream.

## Why the ramp looked dear

| relays | work and CPU of one loop, before a death | after it | fixed cost that those imply |
|---|---|---|---|
| four of two cores, `main.yaml`, EPYC | 333, 527 | 432, 615 | 233 |
| the same, a later build | 309, 484 | 400, 600 | 90 |
| the same, `stock.yaml` | 352, 505 | 462, 613 | 160 |
| three of one core, rooms of nine, EPYC | 234, 354 | 354, 470 | 128 |
| the same, stock clients | 289, 440 | 497, 692 | 90 |
| the same, mixed rooms, Xeon | 235, 365 | 476, 580 | 156 |

- **A loop has a fixed cost** of 0.09 to 0.23 of a core. The old gauge spread it over the rooms that it had, so it read 12 to 25% low before a death.
- **A new speaker costs 3.5 to 5.5 ms,** for two connections, a seat and fresh memory. That is what they will cost in 5 s, so it is a quarter of a relay at the end of a ramp of 20 s. The old gauge took off 2.6 ms, and at most 15%, whatever the machine's speed.
  The credit is now a price, like a room's, so it scales with the machine. A mixer's room likewise costs 1.3 s of its price before its first part.
- **The benchmark** of four like relays gave 99, 113, 120 and 142 in one start. It now only bounds a flood into an idle cell, by the median of a machine's nodes. It includes the fixed cost, so it is about a fifth under the speed that rooms then show.

## The options

| option | verdict |
|---|---|
| A better benchmark, with repair and trunks | Not built. Its noise is the host's, which no benchmark of a fraction of a second averages out, and it cannot know the clients. |
| The slope of CPU over work in the ramp, which needs no constants | Rejected by arithmetic. Only about eight readings have the long tick, and with 5% of noise in each the slope is good to 11%. In an even ramp the handshakes are constant, so they cannot be told from the fixed cost either. |
| The plain ratio with a credit for handshakes, and a trust of 1.3 | Built first. It read 169 at the end of a ramp and 190 after the death. With three relays it read 165 and then 194 to 253, and guests followed that until the relays were late. |
| **The marginal cost, with a fixed share and a price for setting up** | Kept. Both constants describe a loop and a handshake, and no workload. Each is capped, at a third of the CPU and 0.4 of the work, so a node with few rooms proves nothing by them. |
| A fixed share of 0.12 | It booked guests to 0.72 of a core, which failed. The lower end of the measured range errs towards refusing. |

**A starved relay looks fast.** It merges steps and retransmissions, so under a starve of a quarter it read up to 15% higher, and admitted guests into the very slack that it was using. A reading from a loop that is over 70% loaded now cannot raise the speed.
**So does one that has just lost a peer.** Its new standbys' handshakes were credited with 1.7 ms each, and on one core they take about 1.1. A standby's now counts for 1 ms, or two thirds of that on one core, and no reading from over 64% busy raises the speed.
The very second of the death still did, since the inherited rooms have no standbys yet, and a jump in the load makes the gauge forget all else. The guests' speed went from 177 to 196, they filled the relays to 0.71, and 19 speakers' video was late in the starve.
So a reading in which a loaded node's work jumps by 15% cannot raise the speed either.

## How full may a relay be?

`squeeze.yaml`, cut short after its first starve, with a flood and guests that fill the cell. *Busy* is the surviving relays' share just before a quarter of their CPU is taken. Each row is one run on the EPYC, with a build of that hour.

| clients | busy | verdict |
|---|---|---|
| ours, rooms of nine | 0.47 | passed |
| stock | 0.67, 0.69 and 0.71 | passed |
| stock, rooms that open with one host | 0.73 | passed |
| stock | 0.71, and still growing | **failed**: 4 speakers under 95% |
| ours | 0.70 | **failed**: 8 speakers under 95% |
| ours, `main.yaml`'s cell, whose relays have two cores | 0.62 and 0.65; 0.72 | passed twice; **failed**: 9 speakers |
| stock, rooms of one or two that grow | 0.71 | **failed**: 19 speakers |
| ours, rooms of nine | 0.67 | passed |
| ours | 0.72 | **failed**: 143 speakers. It passed once on the Xeon. |
| ours | 0.72 and 0.73, and still growing | **failed**: about 800 speakers each |

So the limit is about 0.70, on one core or two, and the margin for guests fell from 13% to 9% to give more of that to rooms. We tried 8%, with half of it by age, and the guests of rooms that were older than a flood were then refused.

## Two errors in the reading

We compared the gauge at the end of a ramp with the same relays once they had settled. With our client, two relays of two cores on the Xeon read 221 and 234, and then 207 to 235. So the price of setting up is about right. Two other things were not.

| error | size | now | gain |
|---|---|---|---|
| A stock room's tick was about 23 ms when the cell was read, and 30 ms after a death. | 4 to 5%, calculated from [the tick's measured saving](pace.md#what-it-saves) | It is 30 ms from the load of a full cell on, and a test holds the pace the same through a death. | About 3% in the gauge. Stock speakers in a full cell pay up to 9 ms before a death too. |
| [Touching the heap ahead](replay-share.md#touching-the-heap) counted as the rooms' cost. It comes in bursts after each collection, and a fresh megabyte takes from 0.1 to 3 ms. | 8 to 11% in a machine's first run, and nothing in later ones | The toucher's own CPU time is left out of the reading. | Calculated from that run's log, and not run again on such memory. |

[The runs](runs/first-refusals.md) could not show either gain in rooms, since the host's speed varies by more. Rooms of either kind still read 1 to 12% dearer before the death than 20 s after it, and we do not know why. The full relays were then 0.59 to 0.66 busy, where 0.64 is meant.

**The shares that may be booked stay as they are.** A relay that loses a quarter of its core has 0.75 left, and under that starve a packet became only about 5% cheaper. Guests may fill it to 0.69, and the host's speed varies by 5% within a minute.
Rooms could only gain from the guests' margin, which is already the least that served the guests of older rooms.

## The other limits

- **Edges** refused rooms in the ramp of `steal.yaml`, by one second's CPU. They now report the least of four seconds.
- **Mixers** were believed up to 12% above what they had shown, which the relays' lower limit had hidden. That tolerance is gone.
- **Placement** is even. After a relay's death the other three were within 5% of each other, and so were the mixers. A relay's loops are now balanced by the rooms' prices, in place of a third formula.
- **Signaling and the rate of openings** refused nothing. With admission off and 30 rooms a second, some openings took over 1 s in two runs of three, before [control was made cheaper](cost-of-control.md).

## What binds

[The runs](runs/admission.md) admit 480 to 540 rooms of `main.yaml` on the EPYC, and about 300 of `stock.yaml`. The aims were 750 and 400.

| on the EPYC, after both deaths | a room takes, mc | cores that may be booked | rooms |
|---|---|---|---|
| relays, our client | 6.1 to 6.8, and 0.1 of each core | 6 × 0.54 | **475 to 535** |
| relays, stock clients | 11 to 11.6 | 6 × 0.54 | **280 to 295** |
| mixers | 4.0, and 0.04 of each core | 3 × 0.9 | 680 |

Admission has little left to give. Relays that were booked to the very limit of 0.70, with nothing for guests or for error, would carry 11% more. 650 rooms need a relay at 5.0 mc, and 750 need 4.3.
On the Xeon the mixers bind first, at 4.6 mc and about 580 rooms (calculated).

**What is left.** The gauge follows the host, and the same build on the same machine reads 160 to 180 from one minute to the next. So the count still varies by about 5% either way.
A cell whose guests fill it ends at 0.66 to 0.69, which is close to the limit, and a host that then slows by a few percent as well as losing a quarter makes some video late.
