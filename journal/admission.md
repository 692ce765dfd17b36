# How does a cell know that it is full? (trade-off 6)

## The rule

A [measured speed](admission-by-measured-speed.md) has since taken over from the benchmark on a node that has rooms. The rest stands.

Each relay and mixer benchmarks its own hot path once, and registers the result in the ledger with its CPUs, quota, machine and link. A room has a fixed price
in CPU time and bytes. It is admitted if the prices fit every set of cores and every link after the worst loss of a node, machine or zone, with the relays at most [54% busy](bugs/a-full-cell-left-too-little-slack.md).
A relay's benchmark counts for at most 210 rooms a core, less 8% for [the standby's copy of the video](relay-and-mixer-together.md), and synthetic rooms are booked at up to a quarter more where the relays report stock clients.
No room opens while most relays or most mixers report that they are late. No price is learned while the cell runs, but [rooms that cost much more than theirs](bugs/hostile-room-costs-more.md) count for that.
[docs/design/control.md](../docs/design/control.md#admission) has every limit. The loser, a price corrected by measured CPU, is last whole in **0b07b85**; 54b8cc6 removed it.

## The problem

Admission must need no tuning, and must answer a flood of a thousand rooms in three seconds, which is faster than anything can be measured. A full cell must keep
every promise with one relay dead and a quarter of the others' CPU taken. Yet it may refuse nothing in `main.yaml` with 640 rooms.

In standard rooms of six for each surviving relay core, `main.yaml` needs 123. Under a starve of a quarter, a core kept every promise with 187 on our Xeon in a quiet moment, but failed with 165
when the machine was busy. On a busy Zen 5 it passed with 141, and failed two runs of three with 162. So the limit has to land between about 123 and 145, on hardware that we don't know.

## Side A: a price corrected by measured CPU

Control divided each role's CPU use by the list price of its seated speakers, and scaled all prices by that. The idea is small. What made it work was not:

| what went wrong | the rule that it got |
|---|---|
| Seats are taken at once and cost CPU 1.5 s later, so in a flood rooms looked cheaper by the moment. It let in 312 where 180 fitted. | Compare with the seats of 1.5 s before. |
| An opening costs a relay what the room will in 3 to 6 s. Subtracting a fixed amount made rooms a fifth too cheap. Subtracting all that the loops did not account for (72110c8) refused `main.yaml` from room 492 on. | Bound the truth from both sides, and keep the last settled reading within the bounds. |
| Catching up after a failover is not what rooms cost. | Look away for 3 s when a node comes or goes. |
| A relay with time to spare spends it on a shorter tick. | Relays report that part, from a fitted curve, and it is subtracted. |
| Muted rooms look free, and a few rooms say little. | A floor on the ratio, and a prior. |
| The reading wavers, so guests were refused for load that had been admitted. | Remember what was booked at the last opening. |

Its relay limit went from 90% to 70% in steps, and `overload.yaml` then passed on a quiet host. On a busy one it failed every valid run, with 280 to 332 rooms admitted
([the runs](runs/README.md)). Each control node had a reading of its own, which a restart lost, and which was only as good as that node's view of the heartbeats.

## Side B: a benchmark, and a brake

The relay forwards two rooms of six through a real core, real SRTP and real loopback sockets, for 20 s of virtual time. The mixer mixes one room for 25 s. Each takes about 0.1 s
(0.25 s on the Zen 5). Three things keep noise out. The clock is the thread's CPU time. The figure is the fastest of 24 equal rounds. And nodes of one role on one machine all count with the median of their figures.
The node's folder keeps the figure, so a restart measures nothing and cannot shrink a full cell.

The brake uses the lateness limits that health already has, and keeps no state.

## The runs

Both machines were shared with other work, which spoiled many runs. All are listed. "Half" is `squeeze.yaml` with two relays, half the rooms and only its first two faults.

| side | scenario, seed | machine | most rooms, speakers | surviving relays, cores each | outcome |
|---|---|---|---|---|---|
| A | half, 14 and 21 | Zen 5 | 87, 607 and 87, 616 | 0.55 to 0.61 | both invalid (the lab lagged 49 and 100 ms), with many breaches |
| B, first fit | half, 14 and 21 | Zen 5 | 72, 366 and 66, 377 | 0.38 | passed; invalid (43 ms), with breaches |
| B, 61% | half, 23 | Zen 5 | 114, 646 | 0.5 to 0.64 | invalid (61 ms), with many breaches |
| A | `main` with 640, 7 | Xeon | 640, none refused | 1.0 to 1.4 of 2 | invalid (91 ms); the mixers were unevenly loaded and collapsed |
| B, 61% | `main` with 640, 7 | Xeon | 640, none refused | 1.0 to 1.3 of 2 | **failed**: 6 s after the mixer's death another ran late, [its rooms drowned the next](#an-evacuation-undid-the-slack), and 65 guests were refused |
| B, 61% | `squeeze`, 14 | Xeon | 310, 1,720 | 0.6 to 0.72 | all held through the death and the quarter, and 98% of the audio through the last fault; **failed** later, by an evacuation |
| B, 61% | `squeeze`, 14 | Xeon | 1,867 speakers | 0.75 to 0.85 | **failed** under the quarter, on a busier machine |
| B, 61% | `overload`, 10 | Xeon | 331, 1,831 | 0.7 to 0.8 | **failed** `speaker_delay` after the death: 97.1% of the video was in time |
| B | `main` with 640, 7 | Xeon | 640, no room or guest refused | 1.0 to 1.3 of 2 | **failed** five promises, at the end of the ramp and at 65 s. The mixers were 90% busy, and builds were running on the same cores; we have not shown that those were the cause |
| B | `squeeze`, 14 | Xeon | | | **passed**, with 100% of the audio within 1 s in the last fault |
| B | `overload`, 1711 | Xeon | 330, 1,623 | 0.75 to 0.97 | **failed** `speaker_delay` after the death: 95.5% of the flood's video was in time. A packet cost twice the usual, with browser tests running on the same cores |
| B | `overload`, 1712 | Xeon | 318, 1,645 | 0.88 to 0.95 | **failed** `speaker_delay`: 98.84% of the flood's video was in time, where 99% is due. Little else of ours was running |

In the last two runs the relays benchmarked about 260 rooms a core and carried about 150. The profile of seed 1712 has the usual shape, with everything slower,
so we suspect the host's memory or its other hardware threads; we have not ruled out a change in the relay. The relays were already dear before the death, which side A would have seen and side B cannot.

Our first limit for relays was 61%, from the quiet moment above. The busy runs brought it to 52%, which is as low as `main.yaml` allows: it needs a benchmark of 237, and the best on the Xeon was 237 to 265.
Guests are no longer refused because a node is degraded while another is down.

We did not run `overload.yaml` with admission off this time. With 331 rooms and 1,831 speakers it failed above, and at an earlier commit it passed with 250 rooms and failed with 290. So the 330 rooms and
1,623 speakers that are admitted are very likely over the 55% that was asked for. Side A was not run at full size with the new shedding, so the two sides have no clean comparison of outcomes.

On a quiet EPYC we then ran `main.yaml` with 640 rooms on both sides alternately, three times each. Side A (7da4592) admitted all and passed each time, with the relays at 4.0 to 4.2
of their 6 surviving cores. Side B (8d0d92b) stopped at 515 to 532, with the relays at 3.3 to 3.5, and broke nothing else. So one setting is too careful on the EPYC and too bold on the Xeon,
which is what the next section mends.

## One setting for both machines

We had blamed the benchmark, and we were wrong. When the Xeon's host was quiet again, the same `overload.yaml` passed with the relays at 0.56 cores for 829 speakers each, where
they had used 0.9. So on a quiet host the benchmark is right on both machines: it said 260 for 246 on the Xeon, and 194 for 184 on the EPYC. What changes is the Xeon itself,
by a factor of 1.7 from one hour to the next, with no steal to show for it. Our 52% was that factor, charged to every machine.

| option | EPYC | Xeon, quiet | Xeon, at its slowest |
|---|---|---|---|
| 52% of the benchmark | 101 rooms a core: refuses `main.yaml` with 640 | 135, at 0.55 cores | 0.9 cores |
| 65% of the benchmark (calculated) | 126, at 0.68 | 169, at 0.69 | 1.1: a collapse |
| 65%, and no benchmark counts for more than 197 | 126, at 0.68 | 128, at 0.45 to 0.5 | 0.85 (calculated) |
| **61%, and at most 210** | 118 (calculated): refuses `main.yaml` with 640 | 128 | 0.85 (calculated) |

A fast result is the kind that can vanish, so we cap it. On a machine of one's own that wastes a quarter of a fast core, and `--rooms-per-core` gives it back.

We ran 65% first, alternately with side A (7da4592), three times each on the EPYC. Both passed `overload.yaml` every time, side A with 1,353 to 1,380 speakers on average and side B with 1,294 to 1,313.
With 640 rooms of `main.yaml`, side A passed three times. Side B passed twice, and once stopped at 608 rooms.

Then `squeeze.yaml` failed on the Xeon, in an hour in which its benchmark said 194. The relays needed 0.73 of a core, and the starve left them 0.75, so six speakers had under 95% of their video in time.
The benchmark had seen the slow host, and 65% of it was simply too much. So it is 61% now, **and the target of 640 rooms is missed wherever the benchmark is under about 202**. The cause is the relay's cost, whose profile is flat:
41% system calls, 20% AES-GCM, and nothing else over 4%. 640 rooms need 0.67 of each surviving core on the EPYC, and no rule of admission can make that leave a quarter and a margin. Side A admits them there, and has not been run under a starve.

We also worked through a brake on measured CPU, and did not build it. A flood is in before any measurement, so the brake must stop guests too. But a relay's load is
elastic and peaks in a failover, which is just when guests may not be refused. Each answer to that was one of side A's six rules.
**So a host that slows by more than a third, without steal, can still overload a full cell after a relay's death.** The relay then sheds video, and keeps audio and the feeds.

With admission off, the cell of `overload.yaml` broke four promises with 330 rooms and 2,475 speakers at the death. Admission lets in 1,568, so over 63% of what the cell can carry.

## Stock clients

`stock.yaml` took 3.6 relay cores for 400 rooms, and `main.yaml` 3.1 for 640. A room with a stock client has a tick of at most 20 ms, FEC and transport-cc, and a full core carries about
128 such rooms, against 197. Control can't know the clients when a room opens. So each relay reports how many of its listeners are in such rooms, and the synthetic rooms' price rises by two fifths
of that share (a half, when the limit was 65%). It is a count, so starvation and handshakes can't bend it as they did side A's CPU. In `extra/squeeze-stock.yaml` a flood of stock clients stopped at 1,252 speakers, and kept every promise at 0.55 to 0.6 cores.

## How accurate the benchmark is

| | relay: the benchmark's own time for a room | rooms a core, as registered | as measured in a full cell | mixer: registered | measured |
|---|---|---|---|---|---|
| Xeon (Emerald Rapids), shared with other work | 1.15 to 1.55 ms | 204 to 265 | 150 to 275 | 244 to 268 | about 235 |
| Zen 5, whose host took up to 60% of a core | 2.0 to 2.8 ms | 145 to 181 | 160 to 220 | 215 to 239 | about 210 |

**Our first guess was that a room costs a fixed multiple of the benchmark. It does not.** The multiple was 4 on the Xeon and 2 on the Zen 5, so a factor that suited the Xeon
admitted half of what the Zen 5 carries. More rooms in the benchmark changed nothing. `BenchmarkLoop`, with 120 rooms at 5% loss, was twice as slow on the Zen 5 too (4.4 against 2.1 µs a packet),
so the benchmark's small size is not the cause. The Xeon loses its lead only with other processes at the far end of the sockets. We take that to be cache misses between cores, and have not shown that.
So a room is priced at twice the benchmark plus 1.5 ms. That is a fit to two machines. It errs towards refusing on one with fast memory, and in most runs it was within a quarter. In the last two of `overload.yaml` it promised 1.7 times what the relays carried.

The same fastest round was up to a third slower from one second to the next on the Xeon, as if the core's other hardware thread came and went. So at first a machine's best figure counted. But `squeeze.yaml` then failed with relays that had measured 187, 187 and 210, and it is the median now.

## Why B

A is the more accurate when the host changes. It adapts to any hardware, and to rooms that cost more than their price; B's weakness is just there, since its brake acts only when the reserve is already gone.
For that an operator has `--rooms-per-core`. We chose B because its answer does not depend on what has happened:

- The limits follow from the ledger alone. A control node that is slow, or has just started, gives the same answer as the others.
- Starvation, a failover or a flood cannot bend the figure, so there is nothing to recover from when they end.
- It needs none of the six rules above.

| | at 108a10a | now |
|---|---|---|
| named durations | 11 | 6 |
| values that are learned or remembered in control | 7 (delay line, rest, seated, growth, settled ratio, each node's CPU, booked at the last opening) | 0 |
| margins for guests | 3, and a dead time | 2 |
| lines in control, disks aside | 625 | 829, of which 235 are for shared machines and links |
| lines in the nodes | about 100 | about 620: the two benchmarks, and finding CPUs, quotas and links |

So there are fewer rules, and more lines.

## Shared machines and links

One rule covers a node's own cores, CPU sets that are equal, nested or overlapping, a cgroup's quota and a machine's link. Each is a pool, with the nodes that can use nothing else.
After the worst loss a node has its size's share of its role's work, and the shares of a pool's nodes must fit in it. The old rule for shared cores kept no reserve, which is right for one machine and was wrong for
three that each have a relay and a mixer. A veth reports 10 Gbit/s whatever it carries, so only physical and bonded interfaces give a default speed.

## Guests, and a flood

A flood's guests press against whatever ceiling they have, so the guests of earlier rooms need a higher one. Ranking rooms by how full the cell was when they opened does not work: the flood's
first room opens at the same fill as the last room before it. So the ceiling goes by how long before the newest room a room opened, from 62% of a relay's cores to 69%. A flood that starts the moment the others have opened,
or trickles in for a minute, is told apart only weakly.

The limit on how fast rooms open stays. It now counts the spare CPU of all relays, since handshakes pass and need no reserve. In `squeeze.yaml`'s flood 260 rooms opened in 3 s, and a join took 1.2 s at p99.

## An evacuation undid the slack

In the first full `squeeze.yaml`, both surviving relays kept every promise under the starve of a quarter. Later one ran late for 3 s, and control moved 68 of its rooms to the other, up to the 150% that is allowed when a
node has died. That relay went to 0.92 of its core, and two promises broke. A node that still works now loses rooms only to nodes under their guests' ceiling.

That ceiling was at first 115% of the limit for every role, which is 106% of a mixer's core. In `main.yaml` with 640 rooms, one late mixer's rooms then drowned the next. Each role now has its own.
