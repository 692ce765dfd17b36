# Sizing

The measurements and the arithmetic behind the tables of [the manual](../docs/operations/deploying.md#how-many-machines). A room has 6.2 speakers on average, on links that lose 5%.
In the first four thin rows, [little of the speakers' and viewers' traffic crossed the network](twenty-thousand-rooms.md).

## Measured

CPU of the nodes' own processes, in thousandths of a core for each room:

| | rooms | relay | mixer | store | control | edge |
|---|---|---|---|---|---|---|
| standard, on one machine, 5 to 6 viewers a room | 600 to 700 | 6.8 | 3.9 | 1.1 | 1.8 | 2.5 |
| thin, 5 viewers a room, 133 rooms on a relay's machine | 4,000 | 6.4 | 1.9 | 0.5 | 1.1 | 1.7 |
| the same, 148 on a machine, [with the commit log and API nodes](runs/separate-machines.md) | 4,000 | 5.9 | 1.8 | 0.6 | 1.3 | 1.9 |
| the same, 222 on a machine, in an invalid run | 2,000 | 4.6 | 2.0 | 0.6 | 1.4 | 1.5 |
| the same, in five cells, 235 on a machine, in an invalid run that failed | 20,000 | 4.8 | 1.8 | 0.5 | 1.1 | 1.7 |
| the same, 74 on a machine, with all speakers' packets crossing the network, in an invalid run of older code | 2,000 | 9.3 | 2.1 | 0.7 | 1.8 | 2.7 |

- **A few full machines cost less than many idle ones.** A relay with time to spare spends it on a shorter tick.
- **Packets may cost more outside the relay than in it.** Our machines' network was a tunnel that ran on their own cores. It
  took twice the relay's CPU, began to queue at 40,000 to 120,000 packets a second, and got no better past four cores. Try your own network first.
- **Give control nodes cores that no host steals.** One that loses a quarter of them makes openings and feeds late in its whole cell.
- **Send viewers to the edges of their room's cell.** With viewers scattered over five cells, a room cost the edges 3.7.
- **Memory**, at 4,000 thin rooms, for each room: control 2.5 MB, mixer 0.9, edge 0.8, store 0.6.
  A room's two relays take [about 3.8 MB together if it is standard, and 1.6 if thin](relay-cost.md#old-and-new). `GOGC` replaces their setting of 15. Leave a relay a quarter of its machine's memory for [an outage, or a time with no mixer](../docs/design/relay.md#the-packet-log). Its folder then takes 13 MB a minute for each standard room of six.
  A mixer takes [2 to 4 MB](mixer-cpu.md#one-copy-of-each-packet) for each standard room, most of it for [the speakers' tracks](../docs/guides/tracks.md). It runs Go's collector at `GOGC=40` unless that variable is set.
  Leave a mixer space for [an outage's backlog](../docs/design/mixer.md#outages) too: with its input and the garbage collector's slack, about 15 MB for each standard room and 2 MB for each thin one.
  Its folder takes that backlog beyond its first 20 s: 10 MB a minute for each standard room. The spool uses at most half of what is free beyond 1 GB, or beyond 2.5% of the disk. The next 40 s take memory, and the rest waits on the relays.
- **Give a cell at most 4,000 rooms**, of either profile, and add [cells](../docs/operations/cells.md) beyond that. etcd applies commits on one thread, which is then about 30% busy, and up to 45%,
  on a host that steals nothing. In a rehearsal without media, one cell fell behind at about 12,000.
- **Two sites 80 ms apart** cost a seat change 150 ms, and viewers at most 60 ms in a failover.

## Calculated, for 20,000 standard rooms

From the profile (266 kbit/s a speaker, 800 kbit/s a feed), the measured cost of repair at 5% loss (100% on uplinks, 14% on
downlinks), and the first row above. Headers are left out.

| traffic | one room, Mbit/s | 20,000 rooms, Gbit/s |
|---|---|---|
| speakers to relays | 1.6, or 3.3 with repair | 33, or 66 |
| relays to speakers | 9.9, or 11.3 with repair | 198, or 226 |
| relays to mixers, and as much to standbys | 1.6 | 33 |
| mixers to stores, three copies | 2.4 | 48 |
| stores to edges | 0.8, or twice that if both its [owners](../docs/guides/viewers.md) show it | 16 to 32 |
| owners to other edges | 0.8 for each that shows it | 16, if each room is on one edge |
| edges to viewers | 0.8 for each viewer | 80 for 100,000 viewers; a CDN can take this |

The feeds come to 2 GB a second: **7.2 TB an hour, or 21.6 TB on disks**, which keep three copies. Nothing is deleted unless you
set a retention. [The speakers' tracks](../docs/guides/tracks.md#how-they-are-saved) come on top.

We size for machines that are 70% busy after one zone of ten has died, with 10 Gbit/s each:

| role | busy cores | bound by | machines |
|---|---|---|---|
| relay | 147 | network: 292 Gbit/s out | 47 of 8 cores |
| mixer | 78 | cores | 16 of 8 cores |
| store | 22 | disks: 6 GB/s of synced writes, at 300 MB/s each | 32 of 2 cores, and 0.7 TB each for an hour |
| control | 22 | etcd, and connections | five cells, each with 3 of 8 cores |
| edge | 42 for 100,000 viewers | network | 13 of 8 cores |

Each cell has its own control nodes, and takes a fifth of the other machines. Together they are [one service](../docs/operations/cells.md), which
picks a cell for each new room. Cells that use S3 or an etcd of your own can
share those, each under its own prefix, but a shared etcd shares its one thread too.

## Real rooms

A real room's cost is nearly all on its mixer. With six moving cameras and [the default ladder](../docs/guides/layouts.md#renditions), [`scripts/bench room`](room-cost.md) measures:

| the speakers send | cores taken | cores booked | open the room with |
|---|---|---|---|
| simulcast, as our client does | 0.29 to 0.34 | 0.38 | `"simulcast": true` |
| one layer of 720p, as OBS does | 0.61 to 0.66 | 0.68 | |

Admission books a room's ladder and its seats, on a core of typical speed:

- **The ladder:** 0.14 cores for the default, 0.04 for its 360p alone, and 0.37 with 1080p at 4.5 Mbit/s on top.
- **Each seat:** 0.09 cores. With `simulcast` all but one are 0.03, unless the canvas is portrait or over 720p, whose tiles need the large layer.
  A camera that costs more than was booked gets [what its mixer can spare](../docs/design/control.md#a-rooms-allowance).

A room runs on one mixer, so give each at least 2 cores.

**Calculated, for 1,000 rooms of six** with 20 viewers each on 720p, from admission's prices, with the slack of the table above. We have not run that many real rooms.

| role | load | machines |
|---|---|---|
| mixer | 380 cores with simulcast, or 680 without | 15 of 32 cores, or 27 |
| relay | 23 cores, and at most 54 Gbit/s | 9 of 8 cores |
| store | 382 KB/s a room, so 1.1 GB/s in three copies | 7 of 2 cores, and 0.6 TB each for an hour |
| edge | 42 Gbit/s | 7 of 8 cores, or a CDN |
| control | | 3 of 8 cores |

| one such room for an hour | takes | at these example prices | costs |
|---|---|---|---|
| its mixer, with the reserve | 0.48 cores, or 0.86 without simulcast | $0.04 for a core and hour | $0.02, or $0.03 |
| all other machines | 0.17 cores | the same | $0.01 |
| traffic to six speakers, at 2 Mbit/s each | 5.4 GB | $0.02 a GB | $0.11 |
| traffic to 20 viewers | 19 GB | the same | $0.37 |
| its recording, as one copy on S3 | 1.4 GB | $0.02 a GB and month | $0.03 a month |

So on a cloud that charges for traffic, the top rung's bit rate matters more than any CPU.

## Calculated, for 1,000 standard rooms

One cell in three zones, with 5,000 viewers, sized so that any two zones carry it at 70% of their links.

| role | load | machines |
|---|---|---|
| relay | 14.6 Gbit/s out, and 12 cores as admission books them | 6 of 4 cores |
| mixer | 4.5 cores as booked | 3 of 4 cores |
| store | 300 MB/s in three copies, and 1.1 cores | 3 of 2 cores, and 0.36 TB each for an hour |
| control | 6,200 streams, so one API node and a spare. With 4,000 rooms, a member's worst second took 2 cores, and an API node's 1.2. | 5 of 4 cores |
| edge | 4 Gbit/s out, and 2.5 cores | 3 of 4 cores |
