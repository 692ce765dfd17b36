# Runs on a quiet machine

## a24906b against the baseline

They ran alternately on the same Xeon as a1a48f6 below, some hours later. Our delay at p99 is higher than it was then, and we did not look for the cause.

| commit | `forward.yaml` | relay, µs a packet | video p99, ms | MB a speaker | `steady.yaml` | video p99, ms | servers' cores |
|---|---|---|---|---|---|---|---|
| baseline | passed, passed, passed | 5.32, 5.13, 4.97 | 95, 95, 94 | 0.36, 0.36, 0.36 | passed, passed, passed | 95, 94, 92 | 3.94, 3.54, 3.48 |
| a24906b | passed, passed, passed | 2.48, 2.42, 2.42 | 116, 110, 114 | 0.37, 0.36, 0.36 | passed, passed, passed | 98, 98, 105 | 2.93, 2.67, 2.71 |

## a1a48f6 against the baseline

They ran alternately on a Xeon, in the same way as below. Half an hour before, the bare loop had taken 3.2 µs there. The baseline passes there too, and with about 4 and 11 ms less delay.

| commit | `forward.yaml` | relay, µs a packet | video p99, ms | MB a speaker | `steady.yaml` | video p99, ms | servers' cores |
|---|---|---|---|---|---|---|---|
| baseline | passed, passed, passed | 4.46, 4.84, 4.42 | 93, 95, 94 | 0.36, 0.36, 0.36 | passed, passed, passed | 93, 93, 93 | 3.39, 3.54, 3.41 |
| a1a48f6 | passed, passed, passed | 2.36, 2.45, 2.37 | 105, 107, 103 | 0.36, 0.36, 0.36 | passed, passed, passed | 97, 97, 97 | 2.46, 2.66, 2.63 |

## 65ce940 against the baseline

They ran alternately on a Zen 3, in the same way as below. Its host took up to two cores, which made several runs invalid. The relay's cost is a tenth above that of 464c375, but so is
the baseline's.

| commit | `forward.yaml` | relay, µs a packet | the bare loop | video p99, ms | MB a speaker | `steady.yaml` | video p99, ms | relay cores |
|---|---|---|---|---|---|---|---|---|
| baseline | **invalid** twice, **failed** | 9.95, 13.63, 9.44 | 5.84, 7.91, 5.74 | over 10,000 | 0.57, 0.61, 0.47 | **invalid** three times | 1,085, over 10,000, 300 | 1.98, 1.91, 1.87 |
| 65ce940 | passed three times | 3.33, 3.40, 3.24 | 6.27, 6.13, 5.49 | 137, 171, 136 | 0.36 | passed, **invalid**, passed | 98, 395, 98 | 0.96, 1.12, 0.97 |

## 464c375 against the baseline

464c375 and the baseline ran alternately on a Zen 3, in the same way as below. The bare loop's figures were lost; on the next such machine it took 5.76 µs.

| commit | `forward.yaml` | relay, µs a packet | video p99, ms | MB a speaker | `steady.yaml` | video p99, ms | relay cores |
|---|---|---|---|---|---|---|---|
| baseline | **failed** three times | 8.32, 8.62, 8.54 | 383, 736, over 10,000 | 0.39, 0.36, 0.41 | passed three times | 101, 103, 111 | 1.72, 1.80, 1.75 |
| 464c375 | passed three times | 2.95, 3.12, 2.93 | 124, 126, 124 | 0.36 | passed three times | 97 | 1.01, 1.06, 0.95 |

## d4db803 against the baseline

The two commits ran alternately, on a Zen 3 of 32 cores. The two scenarios ran at the same time, on 22 and 10 cores, and the bare loop after each pair. Each
commit was judged by its own lab, and the final one's [spares the relay about a tenth](../a-cheaper-lab.md) of what it pays for its receivers on one machine.

| commit | `forward.yaml` | relay cores | µs a packet | the bare loop | ratio | video p99, ms | MB a speaker | mixer cores |
|---|---|---|---|---|---|---|---|---|
| baseline | **invalid** | 3.36 | 11.57 | 6.34 | 1.82 | over 10,000 | 0.57 | 1.20 |
| d4db803 | passed | 1.26 | 3.11 | 5.60 | 0.56 | 127 | 0.36 | 1.10 |
| baseline | **failed** | 3.41 | 8.42 | 5.44 | 1.55 | 489 | 0.41 | 1.15 |
| d4db803 | passed | 1.21 | 2.98 | 5.75 | 0.52 | 124 | 0.36 | 1.09 |
| baseline | **failed** | 3.61 | 9.08 | 5.59 | 1.62 | over 10,000 | 0.39 | 1.17 |
| d4db803 | passed | 1.25 | 3.09 | 5.92 | 0.52 | 127 | 0.36 | 1.11 |

| commit | `steady.yaml` | video p99, ms | control cores | relay | mixer | store | edge |
|---|---|---|---|---|---|---|---|
| baseline | **invalid**, passed, passed | over 10,000, 105, 115 | 1.22, 1.08, 1.14 | 1.95, 1.76, 1.86 | 0.75, 0.69, 0.70 | 0.44, 0.41, 0.43 | 0.83, 0.70, 0.74 |
| d4db803 | passed three times | 97, 97, 97 | 1.06, 1.04, 1.08 | 1.03, 1.00, 1.04 | 0.63, 0.63, 0.64 | 0.39, 0.38, 0.39 | 0.48, 0.47, 0.48 |

`make bench` on a Zen 5 gave 3.26 µs, half of the bare loop's, and a mixer at 1.41 times its fixed work.

# Earlier commits

All ran on a 32-core AMD EPYC virtual machine that did nothing else, with the lab on the same machine. Every run of these
commits there is listed.

## `main.yaml`, with admission on

**It passed three times out of three at 480 rooms, 30 for each allotted core.** At 580 it passed twice and failed once. The target
was 400 and the goal 800. No viewer stalled in any of these runs.

| commit | rooms | seed | verdict | video p99, ms | speaker gap | hold | behind live | relay cores | mixer | lab |
|---|---|---|---|---|---|---|---|---|---|---|
| c179ff5 | 480 | 7 | passed | 296 | 931 | 534 | 3,460 | 3.38 | 1.95 | 8.60 |
| c179ff5 | 480 | 8 | passed | 297 | 958 | 534 | 3,692 | 3.36 | 1.96 | 8.46 |
| c179ff5 | 480 | 9 | passed | 293 | 1,823 | 0 | 3,597 | 3.28 | 1.94 | 8.11 |
| c179ff5 | 580 | 7 | **failed** | 314 | 969 | 600 | 3,781 | 4.12 | 2.30 | 10.46 |
| c179ff5 | 580 | 8 | passed | 304 | 1,753 | 534 | 3,459 | 3.87 | 2.23 | 9.83 |
| c179ff5 | 580 | 9 | passed | 304 | 1,001 | 534 | 3,528 | 3.88 | 2.24 | 9.82 |
| 403d0d2 | 650 | 7 | **failed** | 362 | 1,039 | 534 | 3,826 | 4.55 | 2.51 | 11.45 |

At 580, one guest on a poor link got 43% of 230 video frames within a second, where 50% is promised. We thought that the
relay's limit on resends was not the cause: in 36 virtual-time runs of such a link at the longest tick, the worst share was 96%.
It was no matter of load, and has [since been mended](../repair.md#poor-links).

At 650, admission refused 45 times from room 609 on, for the mixers' sake; seven feeds took over 5 s to start at the end of the ramp; and four
speakers' floors broke, the first just after the mixer's death.

More fixes came after c179ff5. These are single runs, before and after all the work on speed. `main.yaml` was not run at a quarter of its size.

| commit | rooms | verdict | video p99, ms | relay cores | mixer | edge |
|---|---|---|---|---|---|---|
| baseline, which has no admission | 300 | **invalid** (the lab lagged 43 ms), and most promises broke | | 4.95 | 1.44 | 1.48 |
| 1ee515c | 300 | passed | 275 | 2.40 | 1.35 | 0.84 |
| 1ee515c | 480 | passed | 304 | 3.57 | 1.99 | |

## `forward.yaml` and `steady.yaml`, against the baseline

The two commits ran alternately. The two scenarios ran at the same time, on 22 and 10 cores, and the bare loop after each pair.

| commit | `forward.yaml` | relay cores | µs a packet | the bare loop | ratio | video p99, ms | MB a speaker | mixer cores |
|---|---|---|---|---|---|---|---|---|
| baseline | **failed** | 3.36 | 8.29 | 5.80 | 1.43 | 183 | 0.36 | 1.17 |
| bbbbd61 | passed | 1.35 | 3.33 | 5.80 | 0.57 | 121 | 0.38 | 1.09 |
| baseline | **failed** | 3.40 | 8.88 | 5.41 | 1.64 | over 10,000 | 0.41 | 1.15 |
| bbbbd61 | passed | 1.33 | 3.28 | 5.41 | 0.61 | 121 | 0.37 | 1.10 |
| baseline | **failed** | 3.31 | 8.15 | 5.61 | 1.45 | 208 | 0.38 | 1.14 |
| bbbbd61 | passed | 1.39 | 3.43 | 5.61 | 0.61 | 122 | 0.37 | 1.09 |

The baseline's relay was 84% busy, and broke `content` each time and `speaker_delay` twice. Each commit was judged by its own lab.

`steady.yaml` passed all six times:

| commit | video p99, ms | control cores | relay | mixer | store | edge |
|---|---|---|---|---|---|---|
| baseline | 106, 115, 105 | 1.05, 1.13, 1.04 | 1.74, 1.83, 1.71 | 0.69, 0.70, 0.67 | 0.36, 0.42, 0.40 | 0.71, 0.73, 0.68 |
| bbbbd61 | 97, 97, 98 | 1.02, 1.01, 1.03 | 1.10, 1.09, 1.12 | 0.61, 0.61, 0.62 | 0.37, 0.37, 0.38 | 0.45, 0.45, 0.46 |

## `crowd.yaml`, at bbbbd61

| seed | verdict | viewers | hold, ms | behind live | edge cores | mixer | store | lab's lag, ms |
|---|---|---|---|---|---|---|---|---|
| 9 | passed | 48,496 | 0 | 3,408 | 7.39 | 0.40 | 0.44 | 14 |
| 10 | passed | 48,497 | 0 | 3,470 | 7.33 | 0.40 | 0.45 | 13 |
| 11 | passed | 48,489 | 0 | 3,624 | 7.24 | 0.40 | 0.44 | 13 |

`storm.yaml` was not run on these commits.
