# Capacity and CPU, against 3298f5c

Each table ran in turn on a quiet virtual machine of 32 cores, an AMD EPYC that did nothing else. The second one's host was not always quiet: see "steal".
The command is `bin/kitelab run scenarios/NAME.yaml --seed N`, each build with its own lab. Every run is here, and none was invalid.
Cores and memory are those of control, relays, mixers, stores and edges. Times are in ms, p99 is the speakers' delay for audio / video, and "apart" is the longest time between announcements.
No player stalled in any run. The lab lagged 5 ms at p99, but 6 with seed 41412 and 10 with 41422.

| target | result |
|---|---|
| `main.yaml`: 680 rooms required, 780 aimed at | **Missed.** 420 passed three runs of four, and 400 two of three. Admission refused rooms at 460 and at 500. |
| `stock.yaml`: 680 rooms | **Missed.** Of 400, 258 to 299 were open on average, so all three runs failed. |
| All servers at 0.6 of 3298f5c's CPU | **Missed.** 0.95, by the medians of 7.29 and 7.70 cores. |

## `main.yaml` as it ships

All runs had their 400 rooms, with no refusal.

| seed | build | verdict | cores | in all | memory, MB | p99 | repair | apart | a change, p99 | steal |
|---|---|---|---|---|---|---|---|---|---|---|
| 41401 | 3298f5c | passed | 1.44, 3.11, 1.68, 0.71, 0.93 | 7.87 | 1053, 2513, 693, 1542, 1068 | 296 / 302 | 0.230 | 1,251 | 231 | 1% |
| | c5e47254 | passed | 0.99, 3.10, 1.76, 0.55, 0.89 | 7.29 | 1349, 1752, 1070, 1630, 1084 | 320 / 320 | 0.252 | 1,204 | 63 | 2% |
| 41402 | 3298f5c | passed | 1.39, 2.88, 1.63, 0.65, 0.86 | 7.41 | 1029, 2573, 712, 1540, 1085 | 288 / 296 | 0.227 | 1,201 | 146 | 1% |
| | c5e47254 | **failed** `kept` (1) | 0.94, 2.90, 1.72, 0.54, 0.84 | 6.94 | 1320, 1691, 1058, 1630, 1077 | 319 / 319 | 0.249 | 1,164 | 61 | 1% |
| | the same, with `--flag relay=--sync-mbps=100` | passed | 1.00, 3.05, 1.76, 0.56, 0.90 | 7.27 | 1307, 1725, 1058, 1582, 1056 | 321 / 321 | 0.250 | 1,317 | 60 | 1% |
| 41403 | 3298f5c | passed | 1.42, 3.04, 1.68, 0.67, 0.89 | 7.70 | 1050, 2549, 715, 1519, 1048 | 293 / 299 | 0.229 | 1,326 | 177 | 1% |
| | c5e47254 | passed | 1.00, 3.09, 1.78, 0.56, 0.89 | 7.32 | 1358, 1767, 1070, 1637, 1057 | 320 / 321 | 0.251 | 1,336 | 70 | 1% |

- **Better:** control takes 30% less CPU and the stores 18% less, the relays 31% less memory, and a seat change about a third of the time at p99.
- **Worse:** speakers' delay by 18 to 31 ms at p99, repair by 2 points, the mixers' CPU by 5% and their memory by half, and control's memory by 28%. The relays' CPU is the same.
- **[Syncing all video](../packet-log.md)** on the disk that etcd and the stores share stalled nothing. The run with the flag was made because the one before it had failed. It shows no cure, as most runs without the flag keep `kept` too.

## More rooms, and stock clients

The build is c2b44214. `main` began with `--rooms 500`, and was given 40 fewer after each run with a refusal. "Rooms" is the mean. Refusals count each asking again, and those that we read said that the relays' cores were booked up.

| scenario | seed | verdict | rooms | refusals | cores | memory, MB | p99 | repair | apart | steal |
|---|---|---|---|---|---|---|---|---|---|---|
| main, 500 | 41411 | **failed** `capacity` (269), `speaker_delay` (3), `kept` (1) | 487.5 | 485 | 1.26, 4.17, 2.24, 0.70, 1.07 | 1498, 2168, 1259, 1906, 1220 | 334 / 353 | 0.253 | 1,313 | 4% |
| main, 460 | 41412 | **failed** `capacity` (52) | 459.6 | 52 | 1.06, 3.51, 2.03, 0.61, 0.93 | 1488, 1928, 1198, 1915, 1163 | 331 / 338 | 0.254 | 1,405 | 24% |
| main, 420 | 41413 | passed | 420 | 0 | 1.06, 3.37, 1.90, 0.60, 0.96 | 1380, 1810, 1106, 1645, 1099 | 325 / 325 | 0.252 | 1,265 | 15% |
| stock | 41421 | **failed** `capacity` (1,110), `kept` (3) | 299.1 | 3,805 | 1.02, 4.03, 1.34, 0.47, 0.80 | 1062, 1387, 830, 1304, 849 | 164 / 321 | 0.350 | 1,299 | 2% |
| stock | 41422 | **failed** `capacity` (1,620), `speaker_delay` (77) | 257.7 | 5,349 | 1.17, 4.04, 1.33, 0.57, 0.95 | 1010, 1240, 746, 1142, 790 | 248 / 413 | 0.362 | 1,514 | 40% |
| stock | 41423 | **failed** `capacity` (1,297) | 269 | 4,862 | 1.02, 3.69, 1.25, 0.46, 0.80 | 1016, 1271, 769, 1205, 800 | 164 / 321 | 0.347 | 1,206 | 36% |

- **`main` is refused rooms in its ramp,** and gets most of them later. So a pass needs fewer rooms than the 513 that [a longer flood](../admission-by-measured-speed.md#the-runs) got in.
- **At 500, three speakers had under 95% in time,** on a quiet host. The one that we read had 92% of their video through.
- **`stock` admits fewer rooms than it did.** [Format 4](README.md#format-4) took 399, by a fixed price. Admission now goes by what the relays use, which is about 13.5 ms a second for such a room.
  The lab's stock client has changed since, so the delays and the bytes do not compare with that run's.

## `kept` broke

It broke five times, in three of the ten runs of the new code, each with at most 4% steal. 3298f5c's lab does not check it. We kept the text of four.

| seed | when | video frames | the lab's words |
|---|---|---|---|
| 41402 | in the ramp, 21 s before any fault | 177 to 179 | not kept |
| 41411 | in the ramp, 17 s before any fault | 209 | "are not in the feed, and do not decode in the track" |
| 41421 | 0.9 s before their relay died | 423 | the same |
| 41421 | 15 s after a mixer died | 598 to 599 | the same |

So in three at least the track has some of the first frame, and it or an earlier one is not whole there. A lossier workload then gave breaches of the same form, and [their cause is fixed](../bugs/a-frame-repaired-after-a-keyframe-did-not-decode.md). All the runs here are from before that fix.

## After that fix

The build is d710ae1c. `kept` held in all twelve runs.

| scenario | seeds | verdicts |
|---|---|---|
| main, 420 | 850497, 864569, 189208 | The first **failed** `capacity`, and the others passed. |
| stock | 542843, 697932, 116504 | All **failed**, with rooms refused. |
| failover | 664677, 881520, 525969 | All passed, with announcements up to about 1.32 s apart. |
| lossy | 167822, 164808, 404017 | All passed, with a p99 of 288 to 312. |

## Not run

`main.yaml` against the baseline, 7ce7194.
