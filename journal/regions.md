# A relay in each region

**The rule.** A room has a pair of relays in each region from which somebody speaks.

[The manual](../docs/operations/regions.md) says what holds.
With one pair for a room, [an ocean broke six promises](regions-in-the-lab.md).

## Trade-off 15: a relay in each region, against the one that is best for all

Both designs share the sites and the probes (e2a2ebc7).

- **One pair for all** (f8dffae7). A room goes to its first speaker's region, and is handed over to the region that has most of them. The mixer reads it over TCP.
- **A pair in each** (b0bdebf5). It is kept.

These are `kitelab run scenarios/regions.yaml` on 32 cores, three runs of each, alternately. All were valid. The first column is from the earlier entry.

| | by load | one pair for all | a pair in each |
|---|---|---|---|
| passed | 0 of 3 | 0 of 3 | 3 of 3 |
| video within 400 ms, `across` | 89.4-90.2% | 93.8-94.0% | 99.74-99.75% |
| the same, `abroad` | 79.2-83.7% | 99.95-99.97% | 99.95-99.96% |
| video between neighbours, p99 | 754-773 ms | 629-647 ms | 318-327 ms |
| video between regions, p99, less the ocean | 526-534 ms | 528-533 ms | 307-314 ms |
| a join reaches the others, p99 | 2.6-2.8 s | 2.5 s | 1.6-1.8 s |
| a seat change, p50 and p99 | | 26-27, 182-185 ms | 151-152, 280-456 ms |
| longest hold | 7-11 s | 13-26 s | 0.7-0.8 s |
| breaches of `kept` | 3 in all | 3, 33, 13 | 0 |
| Mbit/s across, of nodes and speakers | about 1,100 | 810-920 | 256-257 |
| cores of relays | | 3.3-3.7 | 4.6-5.1 |

No single relay can be right for a room that is split: whoever is far from it has no time for a retransmission. That decides it.
The holds and the breaches of `kept` in the first design were not traced, and it has neither the UDP trunks nor the early probes, so those rows overstate its handicap.
It wins on CPU, and on seat changes, which in the second wait for the far relays.

## How it differs from the plan

- **A mesh, not a star.** Whichever relay has listeners follows those of the other regions. Nobody forwards a copy, so there is no loop to prevent.
- **The mixer reads the primary's copies,** and a leaf itself only while those stall or have a gap. So every long replay is the code that we had.
- **A leaf is placed by the rules of any pair,** run on a view of the room that has only that site's relays.
- **`--far` is a flag.** Sites alone cannot say it, as large cells give each machine a site.
- **A leaf is appointed by its first offer.** We had thought that a join had no time for that.

## What each change gained

The trunks were compared on `regions.yaml` with 20 rooms, no faults and 40 s, on three cores, with seeds 101 and 102. The figures are between regions.

| far trunk | audio p99 | video p99 | video in time | Mbit/s |
|---|---|---|---|---|
| TCP, all rooms on one stream (the second run was invalid) | 319-367 ms | 399-421 ms | 98.7-99.0% | 27.4, 26.3 |
| UDP, an order for each room | 259-269 ms | 312-346 ms | 99.6-99.8% | 27.3, 26.4 |
| with parity | 150-168 ms | 298-322 ms | 99.7-99.8% | 32.5, 30.3 |

- **Sites with the room** (2cd61bd6). A far speaker had keys after 1.46 s at the median and 1.74 s at p97, though its second connection was dialled early. With the probes before signaling it is 1.20 and 1.40 s.
  The lab passes the sites on, as an application would. Without that a join took 2.09 s at p99, in one invalid run of 50 rooms.
- **Health** (8b972a2a). We had concluded that it does not take a far relay for a sick one. On a busy machine it degraded all three in turn, so their heartbeats may now be 100 ms late.
- **Pacing a catch-up** (62eaaa2f). After a cut the backlog took up to 230 Mbit/s, where the live streams take 16. The lab carried 7 to 14% of all packets late, and 3% with pacing.
  With no replay on the far trunks after a long cut (34bcf221) it is under 1%.

## A region that is cut off

`scenarios/extra/region-cut.yaml` ran on three to eight cores, with the disks in memory. In order:

| build | runs | cause |
|---|---|---|
| first | `hold` broke, invalid | A subscription that had waited out the cut began a replay from long ago, and the feed waited for it. |
| d3774305 | 2 invalid, with nothing broken | The unpaced backlog. |
| paced | `mix_complete` broke, invalid | Old packets among the live ones made the mix take a stream for stopped. |
| 34bcf221 | 4 passed, 1 refused a room, 1 broke `kept` | The refusal came before the cut, for slow saves on a machine that had just got busy. In the other, 15 frames were saved without their keyframe: live video had overtaken them. |
| 393f5f64 | 3 of 3 passed | |
| the same, with seeds 301 and 311 to 316 | 3 passed, 2 were invalid, 2 broke `calm` | The speakers who were cut off retried their signaling: 448 requests for 82 speakers, and 421 for 80, where five each are allowed. That is not mended. `kept` held in all. |

Cuts of 6 and 2 s broke nothing in one run, which was invalid: after those the far trunks still replay 4 s at once.
The lab excuses a whole room for 3 s after a fault on any of its primaries, so a cut's first seconds are not judged for delay.

## Costs

- **A cell without far relays.** On `main.yaml`, cut to 50 s, the servers took 7.34, 7.49 and 7.51 cores at 1ed140f6. Without the change they took 7.28, 7.81 and 8.00, and the last run refused rooms on a disturbed host.
- **Rooms that are wholly in the far region miss the aim** of costing what they did. For 40 of them on four cores the relays took 0.88, 0.96 and 1.05 cores, against 0.70, 0.64 and 0.81.
  All servers took 1.77 to 2.11, against 1.49 to 1.86. Each stream also passes through the primary. A far trunk that ends at the mixer would save that.

## Browsers

`kitelab browsers two --ocean 70ms --camera 640x360@30` ran with seeds 1 to 3, on four or five cores. Each Chromium chose its own region's relay. The ocean is included.
From mouth to ear, p50 was 355 to 380 ms. The p99 was 360 and 385, 395 and 405, and 400 and 380 ms, so one listener of six missed 400. From glass to glass it was 424 to 498 ms.

## What is missing

- **A region's death** left gaps of up to 4.3 and 3.7 s in two runs, where 3 s are excused. A third connection, to another region, would mend that for a cost in every room.
  Its speakers then have the delays of a far relay, so such a run fails `speaker_delay`. They do not return when the site does.
- **A far trunk has no congestion control,** only a window and a pace.
- **One audit run broke the promise that an unmute shows within 5 s** (seed 17165, at 1ed140f6). One listener lacked a far speaker's picture for 9 s, while another at the same relay had it. We have not found the cause.
- Three or more regions, and a cut at full size, have not been run. Linked rooms are not built.
