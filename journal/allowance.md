# An allowance for each room

**The rule.** A room is sure of twice its price. It borrows more, at once, from what its node has not booked, and keeps the loan while it uses it. Prices recall the newest loans first.
Beyond that a room loses its own video. [The manual](../docs/allowance.md) has the details.

## The problem

[Costs were metered, and not enforced](bugs/hostile-room-costs-more.md). Admission counted what a room cost, but could not take it back. Within each connection's limits a room could take five times its price
of a relay, and a camera seven times its price of a mixer. A seat had also come to have 16 pending connections, each with a limit of its own.

## Options

| | why not |
|---|---|
| A fixed cap | An encoder of 6 Mbit/s has over three times its price in traffic, and must lose nothing on an idle node. |
| The spare capacity shared equally among the rooms that want it | Rooms that turn hostile would take what that encoder already uses. |
| No limit until the node is late | Then others have already been harmed, and a stall of the host would destroy an honest room's media. |
| A lower priority for a dear room's codec | It cannot be raised again without a privilege, and a starved codec holds up its room's audio too. |
| Loans, first come | Chosen. It was the only one built. |

A late relay still serves dear rooms last. That rule is for a host that is slower than its benchmark, which no booking shows.
Gone are the room's fixed share of nine times 720p, a setup limit for each pending connection, and a charge for each DTLS datagram.

## How much a room must be sure of

A relay's counted cost as a multiple of the price, in virtual time, at the long tick, with everybody talking all the time. CPU / bytes:

| speakers | no loss | 5% loss | 15% loss |
|---|---|---|---|
| 2, our client | 0.92 / 0.98 | 1.20 / 1.24 | 1.48 / 1.35 |
| 9, our client | 1.17 / 1.05 | 1.67 / 1.24 | **2.37** / 1.43 |
| 9, stock | 0.87 / 1.06 | 1.21 / 1.36 | 1.81 / 1.68 |
| 4, real, simulcast | 0.48 / 0.82 | 0.62 / 0.96 | 0.73 / 1.10 |

So admission's tolerance of 1.5 would not do, and 2 does only if retransmissions are excused.

Wrong guesses:

- **To excuse all retransmissions, up to one price.** A room that flooded NACKs and PLIs then cost 2.91 times its price. With at most 15% of the packets and 0.6 of the price it costs 2.43.
- **That a thin room is a small standard one.** In the lab, at 15% loss, its traffic reached 3.19 times its price, against 1.80 for a standard room: its speech is no thinner, and RED triples that.
  With nothing to lend, 16% of stock clients' video reached the feed, against 97% uncapped. A thin room is now sure of its redundant speech besides.
- **A burst of 2 s.** A flood of three times the price was still being forwarded in its fourth second. It is 1.5 s.
- **That a mixer can book a room by its mean cost.** The mean lags, so a camera's guarantee was lent out again between two parts. What a part has asked for now stays booked until the next.

## Results

A full relay in virtual time, with half of its rooms of six hostile. The others cost 0.72 of their price, and the frames of their two talkers all arrived within 125 ms.

| the hostile rooms send | their cost, in prices | the counted share of the core |
|---|---|---|
| tiny frames, tiny keyframes, or audio of all sizes | 1.97 to 2.03 | 0.82 to 0.84 |
| large keyframes | 1.53 | 0.69 |
| NACKs and PLIs | 2.43 | 0.96 |

The lab ran 18 rooms of 1 to 9 speakers, ours and stock, at 5 and 15% loss, on nodes with nothing to lend. A relay and a mixer were killed, and a relay was paused. No room was cut back, in either profile.

A real relay with `--rooms-per-core=30` was filled with nine rooms of eight, of which five sent 450 tiny keyframes a second from each seat. Its CPU rose from 0.12 to 0.35 cores before, and from 0.13 to 0.23 after, in one run each.
What is left includes reading the datagrams that it drops.

An encoder of 1080p and 6.3 Mbit/s, in a cell of three cores, had nothing dropped in 20 s.

A real mixer on two cores was filled with seven rooms. Four sent 1080p of overlapping slices. One run each, on a machine that other work overloaded:

| | an honest feed's longest hold | its delay | segments in 15 s: honest | hostile |
|---|---|---|---|---|
| before | 660 ms | 2.7 s | 16 | 6 |
| after | 880 ms | 2.2 s | 16 | 12 |

That shows no gain for the honest rooms: the kernel already gave each codec an equal share, which is more than they need. The mixer got only 1.4 to 1.5 cores in both runs.

**The hot path** gains one addition and one comparison for a datagram. All else happens at a room's reading. The two builds ran side by side on one core:

| | before | after |
|---|---|---|
| a relay's rooms for a core, median of five | 163 | 166 |
| `BenchmarkLoop` at 5% loss and the long tick, once | 4,351 ns a packet | 4,390 |
| a mixer's rooms for a core, range of five | 272 to 306 | 267 to 295 |

## What cannot be had

Ordinary rooms need up to twice their price, and admission books 90% of a mixer and 80% of a link. So no rule can both spare every ordinary room and fit a node on which all rooms take their guarantee.
Only a lower booking could, at the cost of rooms.
