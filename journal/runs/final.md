# The final build, 360373b4

Every run is listed, and none was repeated. Unless a section says otherwise, the machine was a virtual AMD EPYC of 32 cores that did nothing else, and a fresh one for each section.
The command is `make build && bin/kitelab run scenarios/NAME.yaml --seed N --report r.json`. Two builds ran in turn, with the same seed, and each was judged by its own lab.

Times are in ms. "Cores" and "MB" are the sums over the servers, without the lab. "Apart" is the longest time between two announcements, and "stall" a player's longest.
"Steal" is the most that the host took of a server's cores in one second, and "waited" is the seconds for which the machine's 32 cores, added up, waited for the host's during the run.

## `main.yaml` with `--rooms 500`, against e6d77022

**360373b4 passed three times of three, which is 31 rooms for each allotted core.** The aim of 750 rooms was not tried. e6d77022 refused rooms each time, since its relays' cores were booked up.

| build | seed | verdict | rooms at the peak | video p99 | apart | stall | cores | MB | steal | waited |
|---|---|---|---|---|---|---|---|---|---|---|
| e6d77022 | 47001 | **failed** `capacity` (1,142), `speaker_delay` (4) | 391 | 349 | 1,361 | 0 | 8.51 | 7,994 | 14% | 43 |
| 360373b4 | 47001 | passed | 500 | 319 | 1,292 | 0 | 7.98 | 9,617 | 1% | 2 |
| e6d77022 | 47002 | **failed** `capacity` (660) | 448 | 328 | 1,363 | 0 | 9.06 | 8,792 | 3% | 10 |
| 360373b4 | 47002 | passed | 500 | 321 | 1,154 | 0 | 8.06 | 9,684 | 4% | 5 |
| e6d77022 | 47003 | **failed** `capacity` (393) | 459 | 326 | 1,286 | 0 | 8.73 | 8,927 | 2% | 5 |
| 360373b4 | 47003 | passed | 500 | 321 | 1,313 | 0 | 8.31 | 9,732 | 1% | 4 |

The margin is thin: [other ramps](first-refusals.md) met their first refusal from room 493 on.

## `storm.yaml`, against e6d77022

360373b4 passed twice and failed once. e6d77022 did not pass. All runs admitted the 2,200 rooms. The host took more from e6d77022 in the first two pairs, so only the third compares the builds fairly.

| build | seed | verdict | video p99 | apart | stall | cores | MB | steal | waited |
|---|---|---|---|---|---|---|---|---|---|
| e6d77022 | 47004 | **invalid**: the lab lagged 88 ms (1) | over 10,000 | 35,973 | 33,507 | 17.71 | 43,535 | 30% | 518 |
| 360373b4 | 47004 | **failed** `capacity` (2) | 316 | 3,031 | 932 | 14.50 | 16,206 | 18% | 217 |
| e6d77022 | 47005 | **invalid**: the lab lagged 33 ms (3) | over 10,000 | 5,368 | 3,051 | 17.38 | 21,099 | 11% | 84 |
| 360373b4 | 47005 | passed | 306 | 2,565 | 383 | 14.06 | 16,461 | 14% | 40 |
| e6d77022 | 47006 | **failed** `hold` (4) | 346 | 4,686 | 2,480 | 17.09 | 18,911 | 0% | 2 |
| 360373b4 | 47006 | passed | 305 | 2,427 | 318 | 13.98 | 15,992 | 0% | 3 |

1. It broke `kept` 214 times and `seat_order` 4,452 times, and also `capacity`, `hold`, `live`, `mix_complete` and `speaker_delay`.
2. Three answers took over 1 s. The first example is a room's, of 1.168 s, at the end of the ramp. We suspect the host, and have not shown it.
3. It broke `seat_order` 1,294 times, and also `capacity`, `hold`, `live`, `mix_complete` and `speaker_delay`.
4. One probe had nothing to play for 10 ms, outside a failover.

## `steady.yaml`, against the baseline, 7ce7194

All six runs passed, with 100 rooms and no stall. **The servers take 52% of the baseline's CPU, and 1.9 times its memory.** The relays' memory has trebled.
The baseline's lab takes 2.3 cores where today's takes 1.3, and [a cheaper lab spares the relay](../a-cheaper-lab.md) part of its cost. The baseline does not report steal, and 360373b4 reported 0%.

| build | seed | video p99 | apart | cores | control | relay | mixer | store | edge | MB | relays' MB | waited |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 7ce7194 | 47007 | 105 | 721 | 5.98 | 1.23 | 2.37 | 0.90 | 0.42 | 1.06 | 1,881 | 569 | 0.9 |
| 360373b4 | 47007 | 101 | 648 | 3.17 | 0.65 | 1.21 | 0.58 | 0.36 | 0.37 | 3,668 | 1,697 | 0.4 |
| 7ce7194 | 47008 | 102 | 720 | 6.09 | 1.28 | 2.37 | 0.90 | 0.47 | 1.07 | 1,879 | 551 | 1.3 |
| 360373b4 | 47008 | 100 | 648 | 3.08 | 0.64 | 1.17 | 0.56 | 0.35 | 0.36 | 3,665 | 1,733 | 0.4 |
| 7ce7194 | 47009 | 98 | 723 | 5.93 | 1.22 | 2.33 | 0.89 | 0.45 | 1.04 | 1,888 | 568 | 2.2 |
| 360373b4 | 47009 | 99 | 656 | 3.06 | 0.64 | 1.17 | 0.56 | 0.33 | 0.36 | 3,518 | 1,618 | 0.6 |

## Every one-machine scenario

The three scenarios above have their first runs repeated here. The others ran at the file's own size. "Rooms" is the peak, and "cores" here is what the run could use.
The Xeon is another virtual machine of 32 cores, on whose other cores other runs went on at the same time.

| scenario | seed | cores | verdict | rooms | video p99 | apart | stall | steal | machine, and seconds waited |
|---|---|---|---|---|---|---|---|---|---|
| main, 500 rooms | 47001 | 32 | passed, as did the other two | 500 | 319 | 1,292 | 0 | 1% | EPYC, 2 |
| storm | 47004 | 32 | **failed** `capacity`; the other two passed | 2,200 | 316 | 3,031 | 932 | 18% | EPYC, 217 |
| steady | 47007 | 32 | passed, as did the other two | 100 | 101 | 648 | 0 | 0% | EPYC, 0.4 |
| zone | 47010 | 32 | passed (1) | 1,000 | 302 | 2,126 | 0 | 20% | EPYC, 259 |
| stock | 47011 | 32 | **failed** `capacity` (2) | 315 | 324 | 1,254 | 0 | 1% | EPYC, 1 |
| blackout | 47012 | 32 | passed (1) | 1,105 | 300 | 7,234 | 6,071 | 0% | EPYC, 2 |
| cold | 47013 | 32 | passed | 2,000 | 306 | 2,412 | 643 | 0% | EPYC, 2 |
| steal | 47014 | 32 | passed | 350 | 324 | 1,406 | 0 | 1% | EPYC, 1 |
| sluggish | 47015 | 32 | passed | 1,000 | 303 | 2,852 | 636 | 1% | EPYC, 2 |
| exposed | 47016 | 32 | passed | 2,000 | 303 | 1,501 | 0 | 1% | EPYC, 7 |
| forward | 47019 | 32 | passed | 300 | 140 | 682 | 0 | 0% | EPYC, 0.1 |
| crowd | 47123 | 32 | passed | 201 | 151 | 1,408 | 0 | 0% | Xeon |
| disks | 47116 | 14 | passed | 100 | 102 | 4,428 | 2,287 | 0% | Xeon |
| failover | 47114 | 14 | passed | 150 | 214 | 1,412 | 0 | 1% | Xeon |
| faraway | 47102 | 8 | passed | 12 | 255 | 1,200 | 0 | 0% | Xeon |
| forward | 47122 | 32 | passed | 300 | 157 | 764 | 0 | 0% | Xeon |
| lossy | 47118 | 18 | passed | 300 | 270 | 877 | 0 | 0% | Xeon |
| outage | 47115 | 14 | passed | 150 | 250 | 17,319 | 19,876 | 0% | Xeon |
| overload | 47120 | 18 | passed | 192 | 315 | 1,001 | 0 | 1% | Xeon |
| quorum | 47105 | 8 | passed | 80 | 102 | 15,953 | 18,213 | 1% | Xeon |
| regions | 47121 | 32 | passed | 200 | 314 | 1,512 | 0 | 0% | Xeon |
| squeeze | 47119 | 18 | passed | 178 | 323 | 1,166 | 0 | 1% | Xeon |
| stalls | 47103 | 8 | passed | 24 | 146 | 1,321 | 0 | 1% | Xeon |
| stalls | 47108 | 6 | passed | 24 | 158 | 1,360 | 0 | 1% | Xeon |
| stalls | 47109 | 6 | passed | 24 | 157 | 1,279 | 0 | 1% | Xeon |
| stalls | 47110 | 6 | **failed** `kept` (3) | 24 | 153 | 1,361 | 0 | 1% | Xeon |
| stalls | 47111 | 6 | passed | 24 | 149 | 1,361 | 0 | 1% | Xeon |
| stalls | 47112 | 6 | **failed** `kept` (4) | 24 | 156 | 1,199 | 0 | 1% | Xeon |
| stalls | 47113 | 6 | passed | 24 | 147 | 1,359 | 0 | 0% | Xeon |
| stalls | 47124 | 6 | passed | 24 | 155 | 1,040 | 0 | 0% | Xeon |
| stalls | 47125 | 6 | passed | 24 | 151 | 1,239 | 0 | 0% | Xeon |
| stalls | 47126 | 6 | passed | 24 | 156 | 1,362 | 0 | 0% | Xeon |
| steady | 47101 | 8 | passed | 100 | 103 | 692 | 0 | 0% | Xeon |
| tunnels | 47104 | 8 | passed | 160 | 205 | 719 | 0 | 1% | Xeon |
| tunnels | 47106 | 8 | passed | 160 | 209 | 709 | 0 | 0% | Xeon |
| tunnels | 47107 | 8 | passed | 160 | 207 | 759 | 0 | 0% | Xeon |
| zombies | 47117 | 14 | passed | 120 | 213 | 9,004 | 9,910 | 0% | Xeon |

1. Every promise held, yet the report's `rooms_broken` was 7 in `zone` and 9 in `blackout`. It was 85 in the run of `storm` that lists three breaches. That figure judges each room alone, percentiles and shares included, so it is stricter than the verdict. We did not trace those rooms.
2. The file asks for 400 rooms. Admission took 315 and refused the rest, since the relays' cores were booked up (929 breaches). All else held. [Other ramps](first-refusals.md) met their first refusal at about room 280.
3. One breach of a clause that is never excused. 24 video frames of one speaker (1.5 s of video, at an edge of an on-air interval) reached a live relay and **are saved nowhere**. They are frames 835 to 858 of a stock speaker, captured from 53.4 s and sent to relay-2, which was cut off from 50 to 55 s. It has not been traced.
4. Five breaches of a clause that is never excused. In the first, 1.6 s of audio that a stalling link delivered is only in the quarantine. That was a stock speaker's, from 6.7 s, before any fault. They have not been traced. So `stalls` failed two runs of ten.
