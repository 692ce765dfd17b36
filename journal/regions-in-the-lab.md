# Regions in the lab, and what one relay a room does across an ocean

**Replaced** by [a pair of relays in each region](regions.md). The lab still makes its ocean as described here.

A room has one relay, chosen by load. Before changing that, we wanted to know what an ocean breaks.

## How the lab makes the ocean

- **Between nodes,** packets take the detour of a `degrade`, over one wire for each direction. This kernel has no netem.
  On three cores a wire of 70 ms, 2 ms of jitter and 0.2% loss carried 40,000 datagrams of 1,400 bytes a second for 5 s. It lost 0.21%, and took 73.7 ms at p99.
- **Between a speaker and a node,** the speaker's own emulated link adds the second leg, by the node's address.
  We did not build a namespace of speakers for each region: it would have sent another 800 Mbit/s through the detour.
- **A cut of a region** is a `cut` between the two sides' nodes. Each speaker's link applies it by itself, at the scenario's times.

## Figures

The servers are those of 2c0343e6, and TCP used BBR. `kitelab run scenarios/regions.yaml` failed three times of three on 32 cores. All runs here were valid.
The first two columns are one run each, with `--rooms 24` on four cores. The first is the same file without `regions` and `from`.

| | no ocean, 24 rooms | 24 rooms | 200 rooms, three runs |
|---|---|---|---|
| video within 400 ms, `across` | 99.97% | 92.0% | 90.2, 90.2, 89.4% |
| the same, `abroad` | 99.94% | 86.9% | 82.0, 83.7, 79.2% |
| a join reaches the others, p99 | 1.36 s | 2.61 s | 2.77, 2.74, 2.64 s |
| a seat change, p99 | 57 ms | 506 ms | not read |
| longest hold | 0.6 s | 0.9 s | 9.4, 7.3, 10.8 s |
| most behind capture | 3.6 s | 3.6 s | 22, 21, 30 s |
| repair overhead | 0.30 | 0.44 | 0.46 in each |
| broken | nothing | `speaker_delay`, `seat_order` | those, `mix_complete`, `live`, `hold`, and in two runs `kept` |

At 200 rooms, with the range of the three runs. Delays are in ms, and those between two regions have had the ocean's 70 taken off.

| | audio p50 | audio p99 | video p50 | video p99 | video in time | Mbit/s of nodes | of speakers |
|---|---|---|---|---|---|---|---|
| eu to eu | 143-245 | 287-288 | 252-258 | 755-770 | 82-84% | | |
| us to us | 236-246 | 287-288 | 253-257 | 754-773 | 82-84% | | |
| eu to us | 116-117 | 153-154 | 127 | 526-531 | 96% | 77-79 | 417-445 |
| us to eu | 116-117 | 153 | 126-127 | 526-534 | 96% | 205-252 | 368-399 |

## Why

- **`speaker_delay`.** Neighbours fare worst. About half of them talk through a relay across the ocean, and so cross it twice.
  A resend to or from a far relay takes 220 ms more, where a near one takes 80. Audio passes, as RED needs no round trip.
- **`seat_order`.** A join's offer and handshakes cross the ocean several times.
- **`live`, `hold` and `mix_complete`** broke only at full size. We suspect the trunks, which carry all of a relay's rooms to a mixer on one TCP connection. We have not shown it.
  The lab's check that its wires keep up was added after the three runs, so for those we have only the wire's figure above, at 1.8 times their mean rate.
- **`kept` is never excused, and these runs did not show its cause.** There were three breaches, and we read two. Each was one audio frame, sent to a far relay that had no fault,
  about 8 s after the mixer's death: frame 4405 of a speaker 2 at 77.7 s to relay-5, and frame 3814 of a speaker 5 at 78.3 s to relay-3.
  We have since fixed [a cause that fits](bugs/a-packet-across-two-parts-was-lost.md).

## Health

We expected it to take a far relay for a sick one. That guess was wrong at this jitter: it holds a heartbeat to the node's own least delay, so 70 steady milliseconds cost nothing.
Its limit is 10 ms above that, and we did not try a path with more jitter. It errs in two other ways.

- At 200 rooms it degraded **mixers**, with "its link is too narrow for its trunks": at least 3, 1 and 4 times. No link had a cap. We read only each run's seven most frequent messages.
- When the whole cell restarted for the read-back, it marked the far relays down before they had come up. Without the ocean it marked none.

## A region that is cut off, or dies

These are one run each of `scenarios/extra/region-cut.yaml`, on three cores. Both fail `speaker_delay`, as they would with no fault.

- **Cut for 15 s.** The longest gap in a speaker's video was 17.3 s, and one of 16.7 s was between two speakers on the same side.
  `calm` broke, with 630 requests for 74 speakers. The far relays were down for 17 s. `kept` held, but it asks only for what somebody heard.
- **Killed,** with `node: "region:us"`. The longest gap was 3.8 s. Placement knows nothing of regions, so a room may have both its relays in one.

## A design, from reading

[What was built](regions.md) differs from this. It is a star: the primary, the standby and the mixer stay at home, and each far site in use gets a pair of *leaf* relays, which are ordinary sources.
Only the traffic between a leaf and the primary crosses the ocean. The mixer reads it through the primary's copies, as it reads a standby's now.

- A placement lists its leaves, each a site with two posts. A cutoff gets a list of more sources, since its pair is stored.
- Control tells each speaker their own pair as primary and standby, so a client's failover stays as it is. Signals, offers and WHIP take a site, and a client probes the sites.
- A far link is one ordered stream for each room, over UDP with repair. It carries today's trunk messages, so watermarks and wants survive.
  Reno's congestion control, as in stock QUIC, would give this path about 2 Mbit/s (calculated).
- A stage's one peer becomes a list. The primary passes streams on between leaves, never back, and merges their wants.

| trap | what follows |
|---|---|
| A join takes 1.36 s without the ocean. | About four more round trips fit. Appoint leaves at the opening, and probe in parallel. |
| Control cannot tell a cut from a death. | A speaker who still hears their leaf stays, and its source stays listed until its log is fetched. |
| A kick waits for every relay that has speakers. | In a cut it is `unavailable`, or the region could not talk on. |
| A mixer subscribes at every source, and keeps a trunk to every relay. | Each stream would cross twice, and far trunks would count against the mixer's health. |
| No relay of a split room has all its speakers. | A dead leaf needs its own rule of coverage, or the feed waits. |
| Rebalancing knows no sites. | It moves rooms across the ocean. |
| The lab takes a room to have one pair of relays. | A leaf's death would excuse the wrong rooms. |
