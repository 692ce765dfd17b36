# An allowance for each room

**The rule.** A room is sure of twice its price. It borrows more, at once, from what its node has not booked, and keeps the loan while it uses it. Prices recall the newest loans first.
On a mixer's cores and a relay's link, the multiple falls towards 1 when the rooms use more than there is. Beyond that a room loses its own video. [The manual](../docs/design/control.md#a-rooms-allowance) has the details.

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

## Rationing

The guarantees added up to more than a node: admission books 90% of a mixer and 80% of a link, so a tenth of the rooms could use up the reserve.
Each pool now finds the highest multiple at which its rooms' mean costs fit 97% of the resource, which is max-min fairness in multiples of the price.

Twenty real rooms book all that a mixer may, in virtual time with a model of the codec. Some have cameras at 1.95 times their price. The share of the cores that they all take:

| dear rooms | cameras in each | before | the first 20 s | the next minute |
|---|---|---|---|---|
| 2 | 6 | 1.011 | 0.977 | 0.962 |
| 10 | 1 | 1.115 | 1.019 | 0.975 |
| 10 | 6 | 1.295 | 1.020 | 0.978 |
| 19 | 6 | 1.614 | 1.075 | 0.991 |

No other room was rationed. Nor was any ordinary room after a failover that filled the node 1, 1.5 or 100 times. A real mixer under such load was not measured.
On a relay in virtual time, half of the rooms at 1.95 times their price took a full link to 1.34 of its speed. Rationed, it carried 1.24 for 4 s and then 0.97, and the others lost no frame.

- **The multiple first came back at once.** Rooms that had just been cut back fitted, so their debts were forgiven, and the last row took 1.007. It now rises by 0.01 at a reading.
- **Holding a room back until it had repaid all** was the wrong cure for that: 1.024. With the slow rise it gained at most 0.008 in that minute, and was taken out.
- **A camera's share cannot simply shrink with the multiple.** It is charged by headers, which put honest 720p at 1.6 times its price. So a room's timed CPU decides, and only then is the share cut.

## A mixer's link, and CPU that is counted

These were left out at first, for two reasons. A benchmark that came out low would have an idle node cut ordinary rooms. And only the relays can drop a mixer's
input, for good, while the mixer's meter would take the saving of a backlog for a dear room. So a tenth of the rooms at nearly twice their price could overfill a mixer.

- **Counted CPU needs a second witness.** It is rationed only while the node is late by its own clock, which no benchmark can feign. A starved host can, so a room keeps
  1.25 times its price: nine speakers who all talk count as 1.19 on a mixer. Rooms that all stay just under that are ordinary, and are admission's to refuse.
- **The mixer judges, and the relay drops.** Telling the relay to lend nothing was not enough, since it guarantees twice its own price, which is mostly for listeners.
- **A backlog is what arrives for a time that the feed has passed.** We first thought of the packets' age, and of the part's lag. But a link that is overfilled makes both large too,
  and delays the feed with them. For the same reason a late part's bytes now count, up to twice the price. They had counted as nothing, so a full link would have hidden its own cause.

In virtual time, with 3, 10 and 19 of 20 rooms at 1.95 times their price, the link carried 1.03, 1.33 and 1.71 of its speed before (calculated), and at most 0.98 after the first 20 s.
No room at its price was held back. A real mixer on a full link was not measured.

## What cannot be had

Ordinary rooms need up to twice their price, and admission books 90% of a mixer and 80% of a link. So no rule can both spare every ordinary room and fit a node on which all rooms take their guarantee.
Only a lower booking could, at the cost of rooms. So when lossy ordinary rooms really overfill a link, the dearest of them lose video.
