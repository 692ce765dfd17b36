# What the fixes since 0.6.0 cost

`scenarios/main.yaml` on 32 quiet cores, with 7a828323 and 996f799b in turn, each with its own lab. All six runs were valid.

| build | verdict | cores of control, relays, mixers, stores and edges | their memory, in MB | delay at p99 of audio and video, in ms |
|---|---|---|---|---|
| 7a828323 | **failed** `capacity` 67 times | 1.07, 3.43, 1.83, 0.58, 0.94 | 1370, 1783, 1081, 1533, 1054 | 327, 333 |
| 996f799b | passed | 1.03, 3.27, 1.80, 0.56, 0.92 | 1475, 2505, 1420, 1608, 1076 | 321, 322 |
| 7a828323 | passed | 1.01, 3.17, 1.77, 0.55, 0.89 | 1389, 1734, 1073, 1650, 1057 | 322, 323 |
| 996f799b | passed | 1.04, 3.32, 1.81, 0.57, 0.93 | 1464, 2550, 1461, 1667, 1064 | 323, 323 |
| 7a828323 | passed | 1.05, 3.26, 1.81, 0.57, 0.93 | 1369, 1763, 1063, 1585, 1059 | 325, 325 |
| 996f799b | passed | 1.03, 3.32, 1.81, 0.56, 0.92 | 1475, 2550, 1470, 1593, 1059 | 324, 324 |

CPU and delay are within the old build's range. Relays take 45% more memory, mixers 36% and control nodes 8%.
We did not trace that, but [the return to Go's default `GOGC`](../bugs/a-storm-starved-the-last-rooms.md) would explain the first two.
