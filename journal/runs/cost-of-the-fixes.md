# What the fixes since 0.6.0 cost

`scenarios/main.yaml` on 32 cores that ran nothing else, with 7a828323 and 9a62c176 in turn, each with its own lab.

| build | seed | verdict | cores of control, relays, mixers, stores and edges | their memory, in MB | delay at p99 of audio and video, in ms |
|---|---|---|---|---|---|
| 7a828323 | 22660 | **invalid**, as the host took 29% of a relay's cores; `capacity` broke 321 times | 1.12, 3.47, 1.82, 0.61, 1.02 | 1344, 1680, 1022, 1519, 1035 | 331, 335 |
| 9a62c176 | 31323 | passed | 1.00, 3.13, 1.78, 0.55, 0.91 | 1477, 2483, 1430, 1683, 1073 | 321, 321 |
| 7a828323 | 31764 | passed | 1.00, 3.15, 1.79, 0.56, 0.91 | 1376, 1730, 1063, 1574, 1070 | 320, 320 |
| 9a62c176 | 19688 | passed | 0.96, 3.06, 1.75, 0.54, 0.88 | 1458, 2470, 1423, 1685, 1071 | 321, 321 |
| 7a828323 | 5782 | passed | 0.95, 3.01, 1.75, 0.55, 0.87 | 1392, 1738, 1065, 1561, 1088 | 320, 321 |
| 9a62c176 | 19244 | passed | 1.10, 3.35, 1.84, 0.61, 0.99 | 1472, 2475, 1405, 1646, 1079 | 323, 323 |

The servers took 7.36, 7.18 and 7.88 cores, against 7.39 and 7.13 in the old build's valid runs. So the median is within its range, and the worst run 7% above it. Delay is within 3 ms.
By the medians, relays take 43% more memory, mixers 34%, stores 8% and control nodes 7%: a fifth more in all.
We did not trace that, but [the return to Go's default `GOGC`](../bugs/a-storm-starved-the-last-rooms.md) would explain the first two.

An earlier comparison, at 996f799b, gave 45% for relays, 36% for mixers and 8% for control. That build passed three valid runs of three, and 7a828323 two: the other broke `capacity` 67 times.
