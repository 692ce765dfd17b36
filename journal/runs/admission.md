# Runs with a gauge that books a full relay's cost

These go with [the decision](../what-a-full-relay-costs.md). All ran on a virtual EPYC (Milan) of 32 cores that did nothing else, each with a seed of its own, and all were valid.
The builds had one more log line, for the gauge's inputs. Relays and mixers became cheaper between the builds, so the rows do not compare the gauges.

*Short* is `main.yaml` or `stock.yaml` with other faults: a relay dies at 10 s, the others lose a quarter of their CPU from 22 to 34 s, and a mixer dies at 38 s.
*Busy* is the share of the surviving relays' cores. The runs of the shortened `squeeze.yaml` are in the decision's own table.

## With admission off, at 126037dd

| scenario | rooms | busy | verdict |
|---|---|---|---|
| main, short | 600 | 0.89 | **collapsed**. The host stole up to 9%. |
| main, short, five mixers | 680 | 0.93 | **collapsed** in the starve |
| main, short, six mixers | 750 | | **collapsed** after the death |
| stock, short | 400 | 0.95 | **failed** `speaker_delay` and `seat_order` in the starve |

The three collapses also broke `kept`, by 5 to 125 runs of video frames, and one broke `absent` by a frame. That leak was mended in 6c88b066.

## With admission on

| gauge | scenario | asked | admitted | busy | video p99, ms | verdict |
|---|---|---|---|---|---|---|
| a plain ratio, with a trust of 1.3 | main, short | 700 | 516 | 0.62 | 324 | passed |
| | stock, short | 400 | 284 | 0.62 | 319 | passed |
| a fixed share of 0.12 | main, short | 700 | 484 | 0.65 | 329 | passed |
| | stock, short | 420 | 291 | 0.61 | 325 | passed |
| | `steal.yaml` | 350 | 350 | | 332 | passed. The edges took 0.70 cores. |
| a fixed share of 0.1 | `main.yaml` | 600 | 540 | 0.68 | 330 | passed |
| | `squeeze.yaml`, without its last starve | 1,050 | 171 on average | 0.66 | 335 | passed |
| | `overload.yaml`, beside that | 1,050 | 188 on average | 0.68 | 321 | passed |
| that, raised by 15% | main, short, five mixers | 700 | 542 | 0.72 | 357 | **failed**: 9 speakers in the starve |
| 26b2f6d1 | `main.yaml` | 520 | 520, the last ones late | 0.64 | 329 | **failed**: 9 refusals at the ramp's end, and nothing else |
| | `main.yaml` | 1,200 | 559 | 0.69 | 324 | only the clause on refusals broke |
| | `stock.yaml` | 1,200 | 334 | 0.70 | 328 | only the clause on refusals broke |

In the rows that passed with fewer rooms than were asked for, the group was marked `may_be_refused`.
The lab asks again for a room that was wrongly refused, and small rooms then fit first. So the last two rows have 3,227 and 1,843 speakers, as 525 and 300 rooms of the usual mix would.

## After the last change to the gauge

These ran on 12 or 16 cores of a shared Xeon, at c5998e99. [The runs of `main.yaml`](main-c9c7c444.md) came later.

- The whole `squeeze.yaml` passed, with 161 rooms on average.
- The flood of small stock rooms that had failed a starve was run twice more, and **both runs were invalid,** as the lab lagged 55 and 81 ms. They broke `speaker_delay` for 6 and 215 speakers, and the second held its viewers too.
  So that the change mends that failure is shown only by the gauge's own test.
