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

## Again, at 48913569

The method is the same, on an EPYC. *Host wait* is how long all cores together waited for the host's, in seconds. **The new build passed none of its three runs.**

| build | seed | host wait | verdict | cores | memory, in MB | delay at p99, in ms |
|---|---|---|---|---|---|---|
| 7a828323 | 7129 | 604 | **invalid**, with 45% stolen and the lab late; `capacity` 146, `hold` 956, `live` 24; our list was cut short | 1.02, 3.63, 1.90, 0.65, 1.01 | 1469, 2209, 1285, 1983, 1050 | 389, 10,000 |
| 48913569 | 9071 | 121 | **failed**: `speaker_delay` 57 | 1.04, 3.32, 1.82, 0.60, 0.96 | 1475, 2555, 1461, 1670, 1094 | 326, 328 |
| 7a828323 | 14708 | 21 | passed | 1.00, 3.16, 1.79, 0.56, 0.90 | 1373, 1751, 1057, 1558, 1053 | 322, 322 |
| 48913569 | 8959 | 164 | **invalid**, with 33% stolen; `capacity` 23, `speaker_delay` 47 | 1.06, 3.30, 1.82, 0.60, 0.98 | 1494, 2483, 1460, 1653, 1118 | 325, 324 |
| 7a828323 | 17887 | 4.5 | passed | 1.01, 3.17, 1.78, 0.56, 0.91 | 1361, 1718, 1065, 1589, 1063 | 322, 322 |
| 48913569 | 18322 | 23 | **failed**: `speaker_delay` 45 | 1.07, 3.35, 1.82, 0.59, 0.95 | 1465, 2559, 1463, 1678, 1098 | 324, 324 |

In the valid runs the servers took 7.74 and 7.78 cores against 7.41 and 7.42, which is 5% more, and 8.3 GB against 6.8, which is 22% more. Relays take 47% more memory, and mixers 38%.
Delay between good links is 2 to 6 ms longer. Openings took 303 and 165 ms at p99, against 117 and 110. The host was busier in the new build's runs, so some of this may be the host's.

**Listeners on poor links lost their video.** All but one of the breaches of `speaker_delay` were of "to and from a poor link, 80% of audio and 50% of video arrive within 1 s". Every example that we saw was a listener, who got 0.08 to 12% of the video in time, with gaps of up to 70 s.
The other, with seed 9071, was a sender on a good link with 94% in time.

9a62c176 passed, so a later fix did this. We suspect e2ea0b8a, which [takes a run of NACKs for a full queue](../bugs/trials-of-video-cut-a-listeners-audio.md): these links lose 15% in bursts of four. That is from reading the change, and we did not run without it.

## Without that change, at 1c0b4523

These have the scenario's own seed. The CPU time is that of the servers and the lab together.

| build | host wait | CPU, in s | verdict |
|---|---|---|---|
| 7a828323 | 13 | 1,485 | **failed**: `capacity` 16 |
| 1c0b4523 | 1.3 | 1,372 | passed |
| 7a828323 | 1.3 | 1,362 | passed |
| 1c0b4523 | 69 | 1,561 | passed |
| 7a828323 | 1.7 | 1,400 | passed |
| 1c0b4523 | 36 | 1,509 | **failed**: `capacity` 2 |
