# Throughput of 34bcf221, against 3298f5c

**Throughput did not rise.** Control and the stores cost less, but `stock` admits a quarter fewer rooms, `main` was refused rooms at 460 where 3298f5c was not, and a crowd costs the edges a sixth more.
The new build passed `main`, `forward` and `crowd` three times of three. Both builds failed `stock` every time. [The targets](capacity.md) of 680 rooms and 0.6 of the CPU are still **missed**.

## Method

"Old" is 3298f5c and "new" is 34bcf221. Later commits were not timed. Each was built with `make build` and ran `bin/kitelab run scenarios/NAME.yaml --seed N --report r.json` on the same frozen files.
The builds took turns, old first, three times each, with no warm-up and a fresh random seed for every run. Every run is here.
`main` and `stock` had one virtual machine of 32 AMD EPYC cores, and the rest had another. Neither did anything else, but the first one's host was not always quiet: see "steal".

Each build ran with its own lab. The new lab checks more, and its clients have changed, the stock one included. So a difference may be the lab's as well as the servers'. We did not separate the two.

## Ratios

These are medians, with ranges, of the valid runs: two of the old build's `main`, and three of all else.

| scenario | figure | old | new | new / old |
|---|---|---|---|---|
| main | all servers' cores | 7.80 (7.61 to 7.98) | 7.29 (7.12 to 7.49) | 0.93 |
| main | control's cores | 1.42 (1.42 to 1.43) | 0.98 (0.97 to 1.02) | 0.69 |
| main | relays' cores | 3.08 (2.98 to 3.17) | 3.10 (3.00 to 3.18) | 1.01 |
| main | mixers' cores | 1.67 (1.64 to 1.70) | 1.77 (1.75 to 1.80) | 1.06 |
| main | stores' cores | 0.70 (0.67 to 0.72) | 0.55 (0.54 to 0.57) | 0.79 |
| main | edges' cores | 0.93 (0.90 to 0.96) | 0.88 (0.87 to 0.92) | 0.95 |
| main | video p99 | 300 (298 to 303) | 322 (320 to 322) | 1.07 |
| main | a seat change, p99 | 238 (200 to 275) | 100 (67 to 131) | 0.42 |
| stock | rooms open, of 400 | 379 (369 to 380) | 284 (280 to 297) | 0.75 |
| stock | relays' ms for a room and second | 13.0 (12.9 to 13.2) | 14.4 (14.4 to 14.5) | 1.11 |
| stock | video p99 | 377 (375 to 387) | 323 (322 to 378) | 0.86 |
| forward | µs a forwarded packet | 3.16 (3.10 to 3.23) | 3.25 (3.04 to 3.57) | 1.03 |
| forward | all servers' cores | 3.61 (3.50 to 3.64) | 3.39 (3.20 to 3.72) | 0.94 |
| forward | video p99 | 128 (126 to 128) | 144 (137 to 153) | 1.12 |
| crowd | edges' cores | 7.41 (7.16 to 7.42) | 8.66 (8.41 to 8.71) | 1.17 |
| crowd | viewers for each core of edge | 6,543 (6,536 to 6,770) | 5,599 (5,564 to 5,766) | 0.86 |
| crowd | all servers' cores | 10.18 (9.82 to 10.21) | 11.06 (10.73 to 11.20) | 1.09 |

- **Better,** with ranges that do not overlap: the CPU of control and of the stores, and in `main` the time of a seat change and all servers' CPU. With the invalid run counted, that last ratio is 0.96.
- **Not shown to differ,** as the ranges overlap: all servers' CPU and the cost of a packet in `forward`.
- **Worse:** the rooms in `stock`, the edges' CPU in `crowd`, the mixers' CPU, and the speakers' delay in `main` and `forward`. Repair in `crowd` rose from 0.026 to 0.086. We have not profiled the edges.
- **`stock` loses rooms in two ways.** A room costs the relays a tenth more, and admission stops when they use 4.1 cores on average, where it went on to 4.9.

## Every run

Cores and MB are those of control, relays, mixers, stores and edges. Times are in ms. "Rooms" and "viewers" are means, and refusals count each asking again.
"p99" is the speakers' delay for audio / video. Stall, hold and a speaker's gap are the longest. "Change" is a seat change and "lag" the lab's own, both at p99.
"Steal" is the most that the host took of a server's cores in one second, and "µs" is the relays' CPU for each forwarded packet.

### `main`

| seed | build | verdict | rooms | refusals | cores | in all | MB | p99 | stall | hold | gap | change | repair | steal | lag | µs |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 766629 | old | passed | 400 | 0 | 1.43, 3.17, 1.70, 0.72, 0.96 | 7.98 | 1046, 2564, 674, 1508, 1073 | 296 / 303 | 0 | 534 | 1,035 | 275 | 0.230 | 12.2% | 5 | 5.42 |
| 158321 | new | passed | 400 | 0 | 0.98, 3.10, 1.77, 0.55, 0.88 | 7.29 | 1393, 1731, 1080, 1575, 1056 | 322 / 322 | 0 | 600 | 942 | 100 | 0.251 | 1.0% | 5 | 5.20 |
| 319253 | old | passed | 400 | 0 | 1.42, 2.98, 1.64, 0.67, 0.90 | 7.61 | 1040, 2543, 740, 1533, 1074 | 291 / 298 | 0 | 534 | 958 | 200 | 0.227 | 1.0% | 5 | 5.14 |
| 564373 | new | passed | 400 | 0 | 0.97, 3.00, 1.75, 0.54, 0.87 | 7.12 | 1360, 1752, 1074, 1583, 1087 | 319 / 320 | 0 | 533 | 969 | 67 | 0.251 | 1.0% | 5 | 5.09 |
| 402633 | old | **invalid**: `capacity` (127), `hold` (54), `seat_order` (521), `speaker_delay` (4) | 399.7 | 0 | 1.35, 3.01, 1.69, 0.66, 0.90 | 7.60 | 1131, 2727, 743, 1786, 1070 | 317 / 362 | 385 | 534 | 935 | 1,608 | 0.232 | 44.6% | 20 | 5.26 |
| 590776 | new | passed | 400 | 0 | 1.02, 3.18, 1.80, 0.57, 0.92 | 7.49 | 1390, 1706, 1079, 1548, 1069 | 321 / 322 | 0 | 534 | 1,006 | 131 | 0.250 | 11.0% | 5 | 5.23 |

The lab called 402633 invalid because the host took 27% of a relay's cores in the second of the first breach. It was not run again.

### `main` with `--rooms 460`

There is one run of each, so this does not find either build's limit.

| seed | build | verdict | rooms | refusals | cores | in all | MB | p99 | stall | hold | gap | change | repair | steal | lag | µs |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 890256 | old | passed | 460 | 0 | 1.47, 3.30, 1.89, 0.72, 0.93 | 8.31 | 1130, 2601, 866, 1745, 1176 | 301 / 306 | 0 | 0 | 899 | 170 | 0.232 | 1.0% | 5 | 4.95 |
| 477425 | new | **failed** `capacity` (63) | 458.9 | 63 | 1.09, 3.53, 2.02, 0.61, 0.94 | 8.19 | 1485, 1916, 1216, 1874, 1185 | 325 / 325 | 0 | 533 | 939 | 84 | 0.255 | 1.0% | 5 | 5.38 |

The refusal that we read came in the ramp, and said that the relays' cores were booked up. All 460 rooms got in later, and all else held.

### `stock`

| seed | build | verdict | rooms | refusals | cores | in all | MB | p99 | stall | hold | gap | change | repair | steal | lag | µs |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 478785 | old | **failed** `capacity` (308) | 368.6 | 1,125 | 1.48, 4.76, 1.53, 0.66, 0.89 | 9.32 | 958, 2257, 621, 1368, 999 | 174 / 375 | 0 | 667 | 1,275 | 96 | 0.287 | 1.0% | 4 | 9.12 |
| 757582 | new | **failed** `capacity` (1,249) | 280.3 | 4,500 | 1.13, 4.07, 1.31, 0.51, 0.86 | 7.87 | 1031, 1311, 796, 1211, 820 | 166 / 322 | 0 | 734 | 1,252 | 99 | 0.349 | 14.7% | 5 | 10.83 |
| 212836 | old | **failed** `capacity` (177) | 378.8 | 750 | 1.46, 4.93, 1.59, 0.67, 0.91 | 9.56 | 1003, 2510, 658, 1388, 1039 | 175 / 377 | 0 | 667 | 1,224 | 178 | 0.286 | 13.0% | 4 | 8.87 |
| 867901 | new | **failed** `capacity` (1,213), `speaker_delay` (9) | 284.3 | 4,317 | 1.09, 4.10, 1.35, 0.52, 0.87 | 7.92 | 1052, 1388, 799, 1228, 836 | 219 / 378 | 0 | 733 | 2,110 | 431 | 0.359 | 44.8% | 9 | 10.47 |
| 531475 | old | **failed** `capacity` (194) | 379.9 | 710 | 1.43, 5.03, 1.63, 0.68, 0.94 | 9.71 | 1010, 2374, 663, 1452, 1046 | 182 / 387 | 0 | 600 | 1,388 | 362 | 0.290 | 18.0% | 5 | 9.11 |
| 120060 | new | **failed** `capacity` (1,018) | 297 | 3,824 | 1.13, 4.27, 1.41, 0.51, 0.88 | 8.20 | 1088, 1384, 838, 1285, 867 | 168 / 323 | 0 | 666 | 1,130 | 111 | 0.350 | 13.7% | 4 | 10.32 |

We read one refusal of each run, and each said that the relays' cores were booked up. In 867901, the one breach of `speaker_delay` that we read had 94.82% of a listener's video through.
The lab called that run valid, despite the steal.

### `forward`

| seed | build | verdict | rooms | refusals | cores | in all | MB | p99 | stall | hold | gap | change | repair | steal | lag | µs |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 401561 | old | passed | 300 | 0 | 0.68, 1.28, 1.12, 0.34, 0.19 | 3.61 | 813, 773, 365, 878, 434 | 128 / 128 | 0 | 0 | 120 | 45 | 0.018 | 0.5% | 5 | 3.16 |
| 279980 | new | passed | 300 | 0 | 0.42, 1.32, 1.21, 0.27, 0.17 | 3.39 | 872, 689, 502, 910, 430 | 145 / 144 | 0 | 0 | 143 | 34 | 0.022 | 0.3% | 5 | 3.25 |
| 978174 | old | passed | 300 | 0 | 0.68, 1.31, 1.13, 0.34, 0.18 | 3.64 | 809, 766, 364, 846, 437 | 128 / 128 | 0 | 0 | 119 | 64 | 0.018 | 0.3% | 5 | 3.23 |
| 348799 | new | passed | 300 | 0 | 0.39, 1.23, 1.16, 0.26, 0.16 | 3.20 | 872, 689, 498, 928, 419 | 137 / 137 | 0 | 0 | 133 | 31 | 0.020 | 0.3% | 4 | 3.04 |
| 363442 | old | passed | 300 | 0 | 0.65, 1.26, 1.11, 0.32, 0.17 | 3.50 | 797, 775, 364, 820, 407 | 126 / 126 | 0 | 0 | 122 | 40 | 0.018 | 0.3% | 5 | 3.10 |
| 519786 | new | passed | 300 | 0 | 0.49, 1.44, 1.26, 0.32, 0.20 | 3.72 | 856, 688, 493, 970, 429 | 153 / 153 | 0 | 0 | 150 | 37 | 0.023 | 0.5% | 5 | 3.57 |

### `crowd`

| seed | build | verdict | rooms | refusals | cores | in all | MB | p99 | stall | hold | gap | change | repair | steal | lag | viewers |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 129265 | old | passed | 201 | 0 | 1.06, 0.81, 0.42, 0.51, 7.42 | 10.21 | 848, 886, 198, 377, 1545 | 154 / 154 | 0 | 0 | 292 | 110 | 0.026 | 1.4% | 13 | 48,482 |
| 401015 | new | passed | 201 | 0 | 0.78, 0.83, 0.46, 0.33, 8.66 | 11.06 | 963, 548, 203, 321, 1661 | 152 / 151 | 0 | 0 | 294 | 87 | 0.086 | 0.6% | 11 | 48,484 |
| 853769 | old | passed | 201 | 0 | 1.01, 0.76, 0.41, 0.48, 7.16 | 9.82 | 847, 859, 194, 391, 1552 | 153 / 153 | 0 | 0 | 288 | 106 | 0.026 | 1.4% | 13 | 48,479 |
| 281374 | new | passed | 201 | 0 | 0.77, 0.80, 0.45, 0.31, 8.41 | 10.73 | 936, 564, 203, 315, 1658 | 151 / 151 | 0 | 0 | 291 | 48 | 0.086 | 0.2% | 11 | 48,490 |
| 504551 | old | passed | 201 | 0 | 1.05, 0.80, 0.42, 0.50, 7.41 | 10.18 | 855, 878, 194, 382, 1575 | 153 / 154 | 0 | 0 | 293 | 116 | 0.025 | 1.7% | 13 | 48,484 |
| 112710 | new | passed | 201 | 0 | 0.83, 0.85, 0.46, 0.34, 8.71 | 11.20 | 937, 544, 202, 318, 1660 | 152 / 152 | 0 | 0 | 290 | 69 | 0.087 | 2.1% | 11 | 48,483 |
