# 66d3c436 and 8ceb9bea, in turn with 0.8.0

Every run is listed, and none was repeated. 0.8.0 is 8443550d. 8ceb9bea is 66d3c436 with the mixers' headroom, four small savings in the relay, and later fixes of losses and of the gate.
Each section had a fresh virtual AMD EPYC of 32 cores that did nothing else. Its host had other tenants.
The command is `make build && bin/kitelab run scenarios/NAME.yaml --seed N --report r.json --logs DIR`. Two builds ran in turn with no warm-up, on the same seeds, and each was judged by its own lab.
We kept only each run's figures and first examples, so **no breach below was traced.**

Times are in ms. "Apart" is the longest time between two announcements, and "stall" a player's longest. "Steal" is the most that the host took of a server's cores in one second,
and "waited" is the seconds for which the 32 cores, added up, waited for the host's. "Shed" has three counters of the relays that were alive at the end: `shed_rooms`, `video_drops` and `filtered_datagrams`.
7db99a0d and 0.8.0 lack the last, which is given as 0 for them. Later builds also count `overflowed_datagrams`, which was always 0. Cores and memory are in the order control, relay, mixer, store, edge, and their sum comes first.

## `main.yaml` with `--rooms 500`: 8ceb9bea against 0.8.0

**8ceb9bea passed two runs of three,** and in the other it refused rooms from room 480 on. 0.8.0 refused rooms each time. The aims of 650 and 750 rooms were not tried, since 500 is at the limit.

| build | seed | verdict | peak rooms | video p99 | apart | stall | shed | cores | MB | steal | waited |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.8.0 | 79116 | **failed** `capacity` (477), `speaker_delay` (6) | 467 | 372 | 1,538 | 0 | 0 | 8.75: 1.18, 3.87, 2.08, 0.65, 0.98 | 9,554: 1,616, 3,078, 1,787, 1,901, 1,172 | 1% | 3 |
| 8ceb9bea | 79116 | **failed** `capacity` (136) | 483 | 324 | 1,261 | 0 | 0 | 8.77: 1.07, 4.13, 2.08, 0.62, 0.86 | 9,998: 1,330, 3,460, 2,101, 1,960, 1,147 | 2% | 3 |
| 0.8.0 | 79117 | **failed** `capacity` (422) | 466 | 326 | 1,163 | 0 | 0 | 8.56: 1.18, 3.74, 2.05, 0.63, 0.97 | 9,441: 1,640, 2,948, 1,809, 1,846, 1,198 | 1% | 2 |
| 8ceb9bea | 79117 | passed | 500 | 325 | 1,333 | 0 | 0 | 8.96: 1.07, 4.21, 2.12, 0.66, 0.91 | 10,450: 1,367, 3,581, 2,210, 2,066, 1,226 | 26% | 58 |
| 0.8.0 | 79118 | **failed** `capacity` (364) | 473 | 326 | 1,257 | 0 | 0 | 8.42: 1.14, 3.65, 2.08, 0.61, 0.94 | 9,633: 1,629, 3,033, 1,833, 1,925, 1,213 | 1% | 1 |
| 8ceb9bea | 79118 | passed | 500 | 320 | 1,400 | 0 | 0 | 7.77: 0.92, 3.57, 1.97, 0.55, 0.77 | 10,366: 1,364, 3,571, 2,206, 2,040, 1,185 | 1% | 1 |

Over the mean number of rooms, a room cost 18.9, 18.5 and 17.9 thousandths of a core with 0.8.0, and 18.1, 17.9 and 15.5 with 8ceb9bea. That is 0.96, 0.97 and 0.87 of it.
The relays' part was 8.3, 8.1 and 7.8 against 8.6, 8.4 and 7.1, so these runs do not show that the relays are cheaper. The lab's own CPU varied as the servers' did, from 6.0 to 7.0 cores, so we suspect the host's speed.

## `storm.yaml`: 8ceb9bea against 0.8.0

**8ceb9bea passed one run of three,** the only one on a quiet host. There no player stalled and no video was shed. 0.8.0 passed none.
In the first pair the host withheld about half of the machine, and both cells collapsed. **8ceb9bea then broke `seat_order` and `kept` in clauses that are never excused.**

| build | seed | verdict | video p99 | apart | stall | shed | cores | MB | steal | waited |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.8.0 | 79119 | **invalid**, and **failed**, note 1 | over 10,000 | 37,744 | 38,943 | 9,701, 242, 0 | 11.77: 1.94, 3.91, 3.39, 0.81, 1.72 | 20,051: 3,801, 7,180, 5,442, 2,336, 1,292 | 76% | 5,408 |
| 8ceb9bea | 79119 | **invalid**, and **failed**, note 2 | over 10,000 | 96,491 | 80,000 | 18,776, 1,241, 1,481,312 | 10.92: 1.08, 5.34, 2.65, 0.63, 1.23 | 26,862: 4,013, 10,731, 8,842, 2,425, 851 | 71% | 5,881 |
| 0.8.0 | 79120 | **invalid**: the lab lagged 23 ms; `hold` (104), `speaker_delay` (2) | 362 | 4,942 | 2,818 | 0 | 16.60: 2.26, 7.41, 4.11, 0.92, 1.91 | 20,005: 6,341, 7,336, 3,757, 1,607, 964 | 4% | 40 |
| 8ceb9bea | 79120 | **failed** `hold` (3), note 3 | 317 | 3,012 | 850 | 0 | 14.39: 1.49, 7.38, 3.57, 0.67, 1.29 | 17,470: 4,367, 6,606, 4,518, 1,238, 741 | 16% | 193 |
| 0.8.0 | 79121 | **failed** `hold` (1), `speaker_delay` (3) | 327 | 4,354 | 2,276 | 51, 1, 0 | 16.50: 2.27, 7.24, 4.10, 0.92, 1.97 | 19,687: 6,444, 7,043, 3,750, 1,506, 944 | 0% | 1 |
| 8ceb9bea | 79121 | passed | 305 | 2,115 | 0 | 0 | 13.62: 1.51, 6.90, 3.47, 0.56, 1.18 | 17,185: 4,349, 6,337, 4,522, 1,215, 762 | 0% | 1 |

1. The lab lagged 312 ms, and the peak was 2,040 rooms. The run broke `kept` (36,696) and `saved` (77,279), which are never excused. At least 2,040 of those were read-backs that no control node answered.
   It also broke `capacity` (6,026), `hold` (9,583), `live` (6,610), `mix_complete` (3,686), `seat_order` (11,301) and `speaker_delay` (15,229).
2. The lab lagged 585 ms, and the peak was 1,950 rooms. The run broke `calm` (1), `capacity` (2,479), `hold` (11,180), `kept` (1,861), `live` (4,995), `mix_complete` (15,306), `seat_order` (5,700) and `speaker_delay` (33,349). These breaches are never excused:
   - Two rooms' changes were not linearizable. For `displaced-1500` at 25.06 s and `displaced-1944` at 33.82 s, the lab said "no order explains the invite (done as version 4), after 1 requests that can be explained". We do not know whether the servers or the lab's record are at fault.
     The lab's model allows an unanswered change to have happened, so a time-out alone does not explain it. One untested guess is a change that was refused for capacity by one control node while another committed a retry of it.
   - 45 breaches were of frames on air that another speaker received, and that are in neither the feed nor a track. The two examples are single audio frames, captured at 40.154 s and sent to relay-0, which was to be killed at 40 s.
   - 1,816 were of frames from the edge of an on-air interval. The two examples are three video frames each, from 5.6 s on.
3. In the first example, a bystander's probe had nothing to play for 85 ms, 2.6 s after the mixer's death.

The first run of `storm.yaml` on each of the three fresh machines in this file was invalid, as was the first in [final.md](final.md). The last pair on each had a quiet host.
We suspect that the host is slow to back memory that the machine touches for the first time, and have not shown it.

## `main.yaml` with `--rooms 500`: what the fixes from 7db99a0d to 66d3c436 cost

**66d3c436 failed all three runs, and two of them broke `kept`, which is never excused.** 7db99a0d passed one. The host stole in every run.

| build | seed | verdict | peak rooms | video p99 | apart | stall | shed | cores | MB | steal | waited |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 7db99a0d | 79101 | **failed** `capacity` (56) | 493 | 330 | 1,375 | 0 | 0 | 9.10: 1.09, 4.18, 2.17, 0.71, 0.95 | 9,423: 1,370, 3,075, 1,762, 2,020, 1,196 | 26% | 238 |
| 66d3c436 | 79101 | **failed** `capacity` (24) | 500 | 321 | 1,361 | 0 | 0 | 8.34: 1.00, 3.91, 2.02, 0.59, 0.82 | 10,088: 1,387, 3,617, 1,816, 2,090, 1,178 | 7% | 19 |
| 7db99a0d | 79102 | passed | 500 | 320 | 1,268 | 0 | 0 | 8.28: 1.02, 3.76, 2.03, 0.61, 0.86 | 9,677: 1,358, 3,377, 1,760, 1,991, 1,191 | 18% | 47 |
| 66d3c436 | 79102 | **failed** `kept` and others, note 1 | 471 | 479 | 2,226 | 2,085 | 149, 17, 12,745 | 8.53: 1.07, 3.93, 2.00, 0.65, 0.89 | 9,902: 1,325, 3,393, 1,828, 2,142, 1,214 | 57% | 319 |
| 7db99a0d | 79103 | **failed** `capacity` (78) | 500 | 327 | 1,170 | 0 | 335, 7, 0 | 8.24: 1.00, 3.76, 2.03, 0.61, 0.84 | 9,659: 1,373, 3,324, 1,704, 2,013, 1,245 | 20% | 129 |
| 66d3c436 | 79103 | **failed** `kept` and `speaker_delay`, note 2 | 500 | 431 | 1,291 | 0 | 0, 40, 15,667 | 8.62: 1.00, 4.06, 2.07, 0.63, 0.86 | 10,154: 1,376, 3,566, 1,832, 2,137, 1,243 | 18% | 104 |

1. Video frame 602 of speaker 8 in `talk-268`, captured at 32.7 s and sent to relay-2, is saved nowhere. The run also broke `capacity` (389), `hold` (3,049), `live` (322) and `speaker_delay` (67).
2. Video frame 1076 of speaker 3 in `talk-35`, captured at 55.9 s and sent to relay-1, is saved nowhere. The run broke `speaker_delay` 58 times.

Each lost frame was from the edge of an on-air interval, and each run's relays had dropped video at their sockets. That fits [shed video](../bugs/shed-video-is-in-no-track.md).
7db99a0d dropped video in one run too, and kept every frame that was judged.

By the medians, the fixes cost 3% of the servers' CPU: 4% in the relays, 2% in the stores, and under 1% in each other role. That lies within 7db99a0d's own range, so it is not shown.
The relays took 7% more memory, and each of their three figures is above all of 7db99a0d's.

## `main.yaml` with its 400 rooms: 66d3c436 against 0.8.0

**The servers took 0.91 to 0.92 of 0.8.0's CPU, so the aim of 0.8 is missed.** By the medians, control took 0.86, the relays 0.97, the mixers 0.91, the stores 0.91 and the edges 0.81. The relays are 45% of the whole.

| build | seed | verdict | peak rooms | video p99 | apart | stall | shed | cores | MB | steal | waited |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.8.0 | 79110 | **failed** `capacity` (38), `hold` (1), `speaker_delay` (19) | 400 | 364 | 1,261 | 0 | 211, 4, 0 | 8.10: 1.11, 3.55, 1.86, 0.60, 0.98 | 8,532: 1,506, 2,667, 1,616, 1,683, 1,060 | 1% | 4 |
| 66d3c436 | 79110 | passed | 400 | 318 | 1,213 | 0 | 0 | 7.36: 0.95, 3.34, 1.69, 0.55, 0.83 | 8,167: 1,177, 2,837, 1,517, 1,633, 1,003 | 6% | 9 |
| 0.8.0 | 79111 | passed | 400 | 323 | 1,244 | 0 | 0 | 7.79: 1.08, 3.32, 1.82, 0.59, 0.97 | 8,424: 1,526, 2,569, 1,583, 1,660, 1,086 | 1% | 3 |
| 66d3c436 | 79111 | passed | 400 | 316 | 1,166 | 0 | 0 | 7.13: 0.93, 3.23, 1.65, 0.54, 0.79 | 8,199: 1,194, 2,842, 1,471, 1,689, 1,003 | 4% | 7 |
| 0.8.0 | 79112 | passed | 400 | 322 | 1,251 | 0 | 0 | 7.62: 1.06, 3.24, 1.80, 0.58, 0.95 | 8,397: 1,509, 2,605, 1,606, 1,609, 1,068 | 1% | 3 |
| 66d3c436 | 79112 | passed | 400 | 316 | 1,202 | 0 | 0 | 7.03: 0.91, 3.16, 1.64, 0.53, 0.79 | 8,127: 1,182, 2,863, 1,476, 1,599, 1,007 | 1% | 1 |

## `stock.yaml`: 66d3c436 against 0.8.0

**All six runs failed, since admission refused some of the 400 rooms. One of 66d3c436 also broke `absent`, which is never excused.** A room cost 24.4 to 25.2 thousandths of a core, against 27.8 to 30.1.

| build | seed | verdict | peak rooms | video p99 | apart | stall | shed | cores | MB | steal | waited |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.8.0 | 79113 | **failed** `capacity` (1,479), `speaker_delay` (67) | 269 | over 10,000 | 1,461 | 0 | 260, 2, 0 | 8.02: 1.14, 4.15, 1.30, 0.53, 0.90 | 6,400: 1,118, 2,106, 1,056, 1,308, 812 | 29% | 68 |
| 66d3c436 | 79113 | **failed** `capacity` (922) and others, note 1 | 309 | 1,041 | 1,630 | 288 | 183, 0, 0 | 7.67: 0.96, 4.13, 1.32, 0.50, 0.76 | 6,967: 1,011, 2,548, 1,137, 1,437, 834 | 34% | 66 |
| 0.8.0 | 79114 | **failed** `capacity` (1,506) | 254 | 326 | 1,218 | 0 | 0 | 7.45: 1.08, 3.86, 1.21, 0.48, 0.82 | 6,000: 1,085, 1,943, 1,039, 1,173, 760 | 17% | 49 |
| 66d3c436 | 79114 | **failed** `capacity` (1,115) | 310 | 332 | 1,127 | 0 | 0 | 7.45: 0.97, 4.02, 1.27, 0.47, 0.72 | 6,854: 1,018, 2,482, 1,121, 1,404, 829 | 22% | 44 |
| 0.8.0 | 79115 | **failed** `capacity` (1,414) | 274 | 321 | 1,208 | 0 | 0 | 7.54: 1.09, 3.92, 1.25, 0.47, 0.81 | 6,331: 1,160, 2,018, 1,099, 1,231, 823 | 10% | 14 |
| 66d3c436 | 79115 | **failed** `capacity` (1,101) and `absent`, note 2 | 283 | 324 | 1,127 | 0 | 0 | 7.13: 0.96, 3.82, 1.21, 0.44, 0.70 | 6,463: 990, 2,316, 1,071, 1,300, 786 | 2% | 3 |

1. It broke `speaker_delay` 350 times, `hold` 43 times, and `seat_order` 7 times by joins or unmutes that took over 2 s to be heard. The first examples are all from 63 to 68 s.
2. The quarantine of `talk-8` has audio frame 150 of speaker 2, from 2.059 s after their kick. That was 15.7 s before the ramp's end, on a good link with no fault. No track or feed was found to hold it.
   It resembles [a muted speaker's first packet](../bugs/a-first-packet-in-a-mute-is-quarantined.md), but we have not shown that cause. `stock.yaml` was not run here on 8ceb9bea.

## `storm.yaml`: 66d3c436 against 0.8.0

66d3c436 passed three runs of three, with 0.84 of the CPU of 0.8.0's valid runs. Its players stalled in two, and a relay shed video in one. All runs here and in the next section admitted the 2,200 rooms.

| build | seed | verdict | video p99 | apart | stall | shed | cores | MB | steal | waited |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.8.0 | 79104 | **invalid**, and **failed**, note 1 | over 10,000 | 33,684 | 31,782 | 23,944, 846, 0 | 18.82: 2.16, 10.19, 4.00, 0.69, 1.78 | 45,789: 5,800, 22,742, 14,001, 2,204, 1,042 | 26% | 196 |
| 66d3c436 | 79104 | passed | 305 | 2,436 | 279 | 0 | 14.16: 1.56, 7.21, 3.59, 0.58, 1.21 | 16,441: 4,257, 6,940, 3,279, 1,224, 741 | 0% | 2 |
| 0.8.0 | 79105 | **failed** `hold` (6) | 326 | 3,928 | 1,817 | 0 | 16.88: 2.33, 7.45, 4.16, 0.93, 2.02 | 19,516: 6,401, 6,837, 3,711, 1,610, 957 | 0% | 1 |
| 66d3c436 | 79105 | passed | 306 | 2,522 | 393 | 0, 1, 181 | 14.14: 1.56, 7.21, 3.57, 0.57, 1.23 | 16,227: 4,432, 6,346, 3,417, 1,266, 766 | 0% | 1 |
| 0.8.0 | 79106 | passed | 330 | 4,833 | 2,500 | 0 | 16.72: 2.29, 7.33, 4.14, 0.94, 2.02 | 19,864: 6,394, 7,125, 3,842, 1,576, 927 | 0% | 1 |
| 66d3c436 | 79106 | passed | 305 | 2,111 | 0 | 0 | 14.03: 1.55, 7.14, 3.56, 0.56, 1.22 | 16,396: 4,316, 6,695, 3,398, 1,246, 741 | 0% | 2 |

1. The lab lagged 75 ms. The run broke `absent` (10) and `kept` (4,262), which are never excused, and `capacity` (654), `hold` (83,120), `live` (5,212), `mix_complete` (20,193), `seat_order` (5,573) and `speaker_delay` (49,898).
   In the first example of `absent`, a part that began 47 s after a mute held the muted speaker.

## `storm.yaml`: the mixers' headroom against 66d3c436

The second build is 66d3c436 with [the headroom](../mixer-headroom.md) and the bound on a held mixer's memory. [storms.md](storms.md#headroom-against-66d3c436) discusses these runs.

| build | seed | verdict | video p99 | apart | stall | shed | cores | MB | steal | waited |
|---|---|---|---|---|---|---|---|---|---|---|
| 66d3c436 | 79107 | **invalid**, and **failed**, note 1 | over 10,000 | 7,253 | 6,949 | 2,379, 68, 26,816 | 15.92: 1.50, 8.07, 3.90, 0.81, 1.65 | 19,241: 4,578, 8,010, 3,600, 2,108, 945 | 19% | 204 |
| headroom | 79107 | **invalid**, and **failed**, note 2 | 354 | 3,115 | 1,223 | 147, 6, 3,215 | 15.00: 1.54, 7.77, 3.65, 0.65, 1.39 | 18,255: 4,524, 7,067, 4,537, 1,365, 762 | 26% | 476 |
| 66d3c436 | 79108 | passed | 307 | 2,686 | 470 | 0 | 14.16: 1.56, 7.20, 3.58, 0.62, 1.21 | 15,938: 4,362, 6,436, 3,224, 1,199, 717 | 0% | 2 |
| headroom | 79108 | passed | 305 | 1,872 | 0 | 0, 1, 163 | 13.66: 1.51, 6.94, 3.48, 0.56, 1.17 | 17,100: 4,319, 6,370, 4,521, 1,185, 705 | 0% | 1 |
| 66d3c436 | 79109 | passed | 305 | 2,550 | 382 | 0 | 13.91: 1.52, 7.08, 3.54, 0.59, 1.18 | 15,876: 4,248, 6,337, 3,321, 1,241, 729 | 0% | 1 |
| headroom | 79109 | passed | 305 | 2,069 | 0 | 0 | 13.85: 1.56, 7.05, 3.50, 0.57, 1.18 | 16,979: 4,354, 6,184, 4,526, 1,207, 708 | 0% | 1 |

1. The lab lagged 91 ms. The run broke `kept` twice, with four video frames from 41.8 to 42.2 s, just after the relay's death. It also broke `capacity` (39), `hold` (24,918), `live` (9,770), `mix_complete` (130), `seat_order` (1,255) and `speaker_delay` (28,987).
2. The lab lagged 30 ms. The run broke `kept` 105 times. The two examples that we kept are five video frames each, from 81.0 to 81.9 s. It also broke `capacity` (9), `hold` (13) and `speaker_delay` (1).
