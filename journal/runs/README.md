# The last runs

The command is `bin/kitelab run scenarios/NAME.yaml`, with the file's own seed. Times are in ms. All machines are virtual, and "steal" is the most that
the host took of a server's cores in one second. A long hold in a run that passed falls in an outage.

[against-0.8.0.md](against-0.8.0.md) has the latest runs of `main`, `storm` and `stock`, in turn with 0.8.0.
[final.md](final.md) has every one-machine scenario on 360373b4, and compares that build with e6d77022 and the baseline.
[main-c9c7c444.md](main-c9c7c444.md) has earlier runs of `main` and `stock`, and [admission.md](admission.md) and [first-refusals.md](first-refusals.md) those of full cells.
[relay-after-the-fixes.md](relay-after-the-fixes.md) has `main` and `stock` on 66d3c436 and 8ceb9bea, and two builds of the relay in one cell.
[release.md](release.md) has every one-machine scenario on the release, and [every-check-after-the-fixes.md](every-check-after-the-fixes.md) the latest run of each check.
[ci.md](ci.md) has every whole run of CI, and [soak.md](soak.md) counts the repeated runs of tests, and their failures.
[backbone.md](backbone.md) has the backbone runs. [the-stricter-lab.md](the-stricter-lab.md) has the first runs that judged the quarantine.
[stalls-again.md](stalls-again.md) has later ones, in which each packet that missed its track was traced.
[stalls-on-fresh-seeds.md](stalls-on-fresh-seeds.md) has further ones, with each frame that lay late in its track, and [returns-within-stalls.md](returns-within-stalls.md) the latest.
[traced-overloads.md](traced-overloads.md) follows each lost frame of some overloaded runs. [storms.md](storms.md) has later runs of `storm` and `sluggish`, [cost-of-the-fixes.md](cost-of-the-fixes.md) of `main`, and [faults-after-the-fixes.md](faults-after-the-fixes.md) of `failover`, `zombies` and `disks`. [main-309e5d65.md](main-309e5d65.md) compares `main.yaml` with 0.7.0.

## Format 6

[release-throughput.md](release-throughput.md) has `main`, `stock`, `forward` and `crowd` at 34bcf221, in turn with 3298f5c.
[capacity.md](capacity.md) has earlier runs of `main` and `stock`, and their CPU against 3298f5c.
[format-6.md](format-6.md) has its runs, in turn with format 5, and what it costs.

## Format 5

One run after the last fix, on all 32 cores, with the seed 7401.

| scenario | verdict | figures | steal |
|---|---|---|---|
| failover | passed | announcements at most 1,299 apart, and no stall; a speaker's longest gap 713 | 14% |

## Format 4

One run each at e533476, on 28 cores while builds ran on the other four, with the seeds 3101 to 3112 in this order. `outage` had its own seed and all 32 cores.

| scenario | verdict | figures | steal |
|---|---|---|---|
| failover | passed | announcements at most 1,304 apart, and no stall; a speaker's longest gap 715 | 10% |
| storm | passed | 2,061 apart, and no stall; a speaker's longest gap 1,208 | 2% |
| cold | passed | 3,113 apart, and a stall of 1,344; a speaker's longest gap 3,755 | 10% |
| main, 400 rooms | passed, with no hold | p99 281 / 290 | 8% |
| overload | passed | 1,019 speakers on average; video p99 307 | 20% |
| zombies | passed | 10,281 apart | 9% |
| disks | passed | 3,962 apart | 9% |
| squeeze | **failed** `speaker_delay` | Of 234 rooms, the newer had 98.65% of their video in time. It was shed under the starve of a quarter. | 3% |
| sluggish | **invalid**: the lab had 6 cores where the file leaves it 10, and lagged 35 ms | [13,584 apart](../bugs/starved-control-nodes-hold-the-feeds.md) with all of control starved. 165 speakers missed `speaker_delay` just after that. | 12% |
| stock | passed | p99 167 / 364 | 5% |
| lossy | passed | p99 257 / 265 | 8% |
| crowd | passed, with no hold | 1,508 apart | 18% |
| outage | passed | 20,649 apart, in its outage; 99.997% of the audio in the feed | |

After the later fixes, three were run again with the same seeds, on all 32 cores.

| scenario | verdict | figures | steal |
|---|---|---|---|
| squeeze | passed | 241 rooms; video p99 318 | 5% |
| cold | passed | 2,835 apart, and a stall of 829; a speaker's longest gap 2,945 | 11% |
| stock | **failed** `capacity` | One of its 400 rooms was refused, since [its relays were full](../bugs/stock-rooms-fill-their-relays.md). All else held; p99 174 / 366. | 16% |

## Format 3

One run each at 8766f89, on a quiet machine. `stock` had 32 cores, and the others ran two at a time on 16 each. The other large scenarios have not been run on this format.

| scenario | verdict | figures |
|---|---|---|
| failover | passed | announcements at most 1,306 apart, and no stall; a speaker's longest gap 717 |
| outage | passed | announcements at most 20,922 apart, in its outage |
| disks | passed | announcements at most 3,890 apart |
| zombies | passed | announcements at most 10,599 apart |
| stock | passed | p99 160 for audio and 351 for video, for 29% more bytes |

While the fixes were made, on shared cores: `unwell` passed twice. `unmutes` failed once and passed once, and `frozen` failed once, both failures on a machine that was far overloaded; neither was traced.
Of 14 drawn scenarios with overlapping faults, 13 passed, and one met [a slow disk that the ledger needed](../../docs/limits.md#while-the-ledger-needs-a-slow-disk-changes-and-first-pictures-are-late).

## With browsers and several cells

Unless a row says otherwise, these ran on 28 or 30 cores of a Xeon of 32, while builds ran on the rest. Its host took at most 1%, but its speed changed by up to two fifths from one hour to the next.
The commits are in order: e32b00e has the browsers' work, b701e72 quicker turns in a cold failover, dacb141 several cells, and 5913dbf admission's last setting.

| scenario | commit | verdicts | figures |
|---|---|---|---|
| cold | e32b00e | **failed**, by one speaker | [which led to the quicker turns](../cold-failover.md#the-last-half-second); that entry has seven earlier runs |
| | b701e72 | 3 passed | announcements 2,621, 2,010 and 1,906 apart; stalls of 790, 0 and 0 |
| | the last | passed | 2,241 apart; a stall of 495 |
| storm | e32b00e, then b701e72 twice | 3 passed, as did two earlier runs | speaker gaps of 1,326, 1,615 and 1,681; stalls of 1, 0 and 804 |
| sluggish | e32b00e | 1 passed, **1 failed** `speaker_delay` | Announcements 2,333 and 2,856 apart. The failure was a stall of 400 ms before any fault. No relay's loop had stalled, and the lab had 6 cores where the file leaves it 10. |
| | b701e72 | **failed** `hold` and `live` | 2,114 apart in the fault. It failed 30 s after it, in two mixers whose only cores we had given to builds by mistake. |
| | dacb141 | 3 passed | 4,239, 3,850 and 5,854 apart, against a target of 3,000 |
| squeeze | relays booked to 65% | 1 passed, then **2 failed** `speaker_delay` under the starve of a quarter | relays at 0.45 cores in the pass, and at 0.64 to 0.73 in the failures |
| | the same, b701e72, on an EPYC | 2 passed, 1 invalid (42% steal) | 99.4 and 99.6% of the audio within 1 s in the last fault |
| | 61% of a machine's best benchmark | **1 failed**, 1 passed | |
| | 5913dbf: 61% of the median | 3 passed | 92, 82 and 95% of the audio within 1 s in the last fault, against a target of 90 |
| overload | b701e72, on an EPYC | 3 passed, as did one earlier run on the Xeon | 1,294 to 1,313 speakers on average; video p99 308 to 313 |
| | the last, on all 32 cores | passed | 1,258 speakers on average; video p99 311 |
| main, 640 rooms | at 65% | 2 passed on the Xeon; 2 passed and **1 failed** `capacity` on the EPYC | It has not been run at 61%, which [refuses it on slower cores](../admission.md#one-setting-for-both-machines). |
| stock | up to ccdb4d1 | 4 passed, **1 failed** by one listener who had just joined | [which led to a fix](../stock-repair.md) |
| | e287cd9 | **1 failed** by one listener, 1 passed | [A false congestion](../bugs/stall-taken-for-a-narrow-link.md), most likely |
| main, 400 rooms | e287cd9 | passed, with no hold | p99 271 / 280 |
| lossy, forward, crowd, outage, zombies | dacb141 | each passed once | lossy: p99 254 / 262; crowd: no hold |
| steady, failover, disks | b701e72, on 8 cores | each passed once, with 8 to 20% steal | `lossy` and `zombies` were invalid on those machines, where the lab lagged 74 and 35 ms |

## At b400bbc

Only documents and one scenario of our own came after.

| scenario | machine | verdict | p99, audio / video | longest hold | steal |
|---|---|---|---|---|---|
| outage, three runs | Xeon, 32 cores | passed | 239 to 240 | 19,338 to 19,444 | 0% |
| main, 400 rooms | the same | passed, with no stall | 288 / 297 | 533 | 1% |
| failover, three runs | EPYC, 8 cores | passed, with no stall | 207 to 211 | 533 to 534 | 0 to 12% |
| failover | the same | **invalid**: the lab lagged 722 ms, and seven promises missed time limits | over 10,000 | 5,800 | 54% |
| zombies, three runs | the same | passed | 208 to 211 | 8,198 to 8,921 | 0 to 12% |
| zombies | the same | **invalid**: the lab lagged 26 ms; every promise held | 224 / 226 | 10,045 | 9% |
| disks, three runs | the same | passed | 97 to 98 | 1,689 to 2,121 | 0 to 3% |

In each run of `outage.yaml` the recordings lacked at most 45 of 927,000 audio packets and 1 of 1,121,000 video frames. `cold`, `squeeze` and `sluggish` have passed once or twice each on the commits just before,
and `overload` has not passed: see [cold-failover.md](../cold-failover.md), [falling-behind.md](../falling-behind.md), [control-under-pressure.md](../control-under-pressure.md) and [admission.md](../admission.md).
`steady`, `forward`, `lossy` and `crowd` have not been run since a24906b.

## Two builds, run alternately

On a quiet EPYC with 32 cores, three runs each, each build with its own lab. 7da4592 has stamps, recovery and the backlog, and none of the work on overload.

| scenario | build | verdicts | figures |
|---|---|---|---|
| outage | 108a10a | passed by the old definitions, which excused the recording | a third of the frames were not judged; announcements 17.0 to 17.4 s apart; edges 1.6 cores |
| | 7da4592 | 3 passed | 99.997% of the audio and all the video recorded; announcements 20.3 to 20.4 s apart, as rooms drain in turn; edges 1.3 cores |
| main, 640 rooms | 7da4592 | 3 passed | video p99 331 to 334; relays 4.0 to 4.2 cores |
| | 8d0d92b | **3 failed** `capacity` | refused from room 515 to 532 on; video p99 313 to 317; relays 3.3 to 3.5 cores |
| storm | 7da4592 | 3 passed | stalls of 693 to 1,424; speaker gap 1,270 to 1,307 |
| | 510f9ea | 1 passed, **1 failed** (one bystander had 94.7%), **1 invalid** (20% steal) | in the valid runs, stalls of 0 and 460; speaker gap 1,441 and 1,689 |

## Other runs on the way

- On 8 cores, `outage.yaml` was invalid twice at 271308e: when control returned, speakers lost up to 16 s. `failover` passed twice; `zombies` and `disks` each passed once and were invalid once.
- At 510f9ea and at 51133ab, `failover`, `zombies` and `disks` passed three runs each on 8 cores, but for one `failover` at 51133ab that was invalid (42% steal).
- `extra/small-zombies` **failed** twice and `extra/small-disks` once, each with the ledger stalled for 4 to 28 s, while the machine's load was far above its cores. Two of those stalls fell in the same half minute, in
  separate cells, so we suspect the shared disk or cores, and have not shown it. On a machine of their own they then passed 9 of 9 and 7 of 7.

## At a24906b

Ten of the eleven frozen scenarios fit one machine. **Nine passed, and `overload.yaml` failed all three of its valid runs.** Six of our own failed.
[bench.md](bench.md) has the baseline beside it, [odd-scenarios.md](../odd-scenarios.md) the random files, and [earlier.md](earlier.md) older runs.
[many-machines.md](../many-machines.md) explains the `peak-*.json` files, and [twenty-thousand-rooms.md](../twenty-thousand-rooms.md) the `service-*.json` files, but for `service-logs-*.json`, which [separate-machines.md](separate-machines.md) does.

The machine is virtual, with 32 cores of Intel Xeon (Emerald Rapids). `main`, `storm`, `crowd` and the first and last `overload` had it to themselves, and most others ran side by side on cores of their own.
The command is `bin/kitelab run scenarios/NAME.yaml --seed N`. Times are in ms. A long hold in a run that passed falls in an outage, such as the seconds of `zombies.yaml` without a majority.

| scenario | seed | verdict | rooms | p99, audio / video | speaker gap | behind live | hold | stall |
|---|---|---|---|---|---|---|---|---|
| steady | 1 | passed | 100 | 98 / 98 | 156 | 3,192 | 0 | 0 |
| forward | 2 | passed | 300 | 114 / 114 | 173 | 2,794 | 0 | 0 |
| lossy | 6 | passed | 300 | 250 / 258 | 499 | 3,158 | 0 | 0 |
| failover | 3 | passed | 150 | 209 / 208 | 685 | 3,596 | 534 | 0 |
| zombies | 4 | passed | 120 | 209 / 209 | 3,236 | 11,102 | 8,467 | 8,467 |
| disks | 5 | passed | 100 | 98 / 98 | 306 | 5,741 | 1,847 | 1,847 |
| main | 7 | passed | 400 | 268 / 286 | 921 | 3,658 | 534 | 0 |
| main, 100 | 7 | passed | 100 | 249 / 258 | 880 | 3,600 | 600 | 0 |
| storm | 8 | passed | 2,200 | 300 / 303 | 1,213 | 3,270 | 800 | 0 |
| crowd | 9 | passed | 201 | 149 / 149 | 341 | 3,536 | 0 | 0 |
| overload | 10 | **failed** (1) | 257 | over 10,000 / over 10,000 | 16,657 | 5,149 | 10,267 | 2,198 |
| overload | 10 | **failed** | 285 | 850 / over 10,000 | 6,375 | 3,467 | 1,934 | 769 |
| overload | 1901 | **invalid** | 279 | over 10,000 / over 10,000 | 9,604 | 7,424 | 7,067 | 5,116 |
| overload | 1902 | **invalid** | 230 | over 10,000 / over 10,000 | 11,031 | 7,050 | 7,534 | 4,387 |
| overload | 10 | **failed** | 278 | over 10,000 / over 10,000 | 17,874 | 5,507 | 5,867 | 2,781 |
| extra/alone | 21 | passed | 12 | 215 / 212 | 7,201 | 9,324 | 7,000 | 6,638 |
| extra/blind | 1 | passed | 4 | 96 / 96 | 101 | 2,710 | 0 | 0 |
| extra/bystanders | 6 | passed | 300 | 250 / 258 | 547 | 3,192 | 0 | 0 |
| extra/capped | 12 | passed | 76 | 219 / 218 | 713 | 3,168 | 0 | 0 |
| extra/capped | 13 | passed | 76 | 217 / 218 | 741 | 3,181 | 0 | 0 |
| extra/capped | 14 | passed | 76 | 217 / 218 | 738 | 3,236 | 534 | 0 |
| extra/catalog | 16 | passed | 30 | 148 / 148 | 312 | 4,479 | 1,742 | 1,742 |
| extra/degraded | 0 | passed | 15 | 106 / 106 | 184 | 2,735 | 0 | 0 |
| extra/degraded-badly | 21 | passed | 12 | 215 / 213 | 372 | 3,660 | 2,267 | 0 |
| extra/degraded-control | 25 | passed | 12 | 215 / 213 | 295 | 2,734 | 0 | 0 |
| extra/dominoes | 21 | passed | 12 | 216 / 215 | 718 | 3,553 | 0 | 0 |
| extra/flapping | 12 | passed | 120 | 0 / 0 | 0 | 2,750 | 0 | 0 |
| extra/frozen | 21 | passed | 12 | 215 / 212 | 329 | 3,144 | 0 | 0 |
| extra/harmless | 21 | passed | 12 | 214 / 211 | 351 | 3,271 | 0 | 0 |
| extra/hasty | 24 | passed | 14 | 209 / 213 | 846 | 3,490 | 0 | 0 |
| extra/joins | 6 | passed | 40 | 251 / 271 | 481 | 2,868 | 0 | 0 |
| extra/joins-and-drains | 4 | passed | 60 | 210 / 215 | 316 | 2,750 | 0 | 0 |
| extra/moves | 41 | passed | 500 | 313 / 313 | 1,071 | 3,165 | 800 | 0 |
| extra/narrow-leader | 1 | passed | 5 | 144 / 147 | 264 | 3,838 | 0 | 0 |
| extra/narrow-relay | 1406 | **failed** (3) | 4 | 180 / 168 | 331 | 3,423 | 0 | 0 |
| extra/newcomers | 21 | passed | 12 | 99 / 100 | 150 | 9,061 | 6,447 | 6,447 |
| extra/newcomers-cuts | 21 | passed | 12 | 98 / 98 | 105 | 11,455 | 8,825 | 8,825 |
| extra/newcomers-shorter | 21 | passed | 12 | 98 / 98 | 107 | 7,313 | 4,655 | 4,655 |
| extra/newcomers-stores | 21 | passed | 12 | 102 / 101 | 151 | 7,275 | 4,702 | 4,702 |
| extra/newcomers-unreported | 24 | passed | 12 | 106 / 104 | 185 | 7,908 | 5,177 | 5,177 |
| extra/odd-links | 22 | passed | 19 | 263 / 299 | 446 | 3,261 | 0 | 0 |
| extra/outage-of-ledger | 1 | passed | 20 | 122 / 118 | 7,651 | 17,515 | 14,772 | 14,772 |
| extra/outage-of-stores | 1 | passed | 20 | 104 / 102 | 101 | 11,000 | 8,286 | 8,286 |
| extra/outage-with-exits | 1 | passed | 20 | 118 / 118 | 123 | 10,073 | 7,365 | 7,365 |
| extra/overload-mixers | 31 | passed | 291 | 251 / 266 | 492 | 3,158 | 0 | 0 |
| extra/random-10 | 10 | passed | 13 | 314 / 314 | 827 | 3,268 | 0 | 0 |
| extra/random-100 | 100 | passed | 5 | 125 / 128 | 544 | 2,771 | 0 | 0 |
| extra/random-11 | 11 | passed | 5 | 172 / 180 | 319 | 3,150 | 0 | 0 |
| extra/random-1113 | 1113 | passed | 6 | 268 / 260 | 552 | 3,353 | 0 | 0 |
| extra/random-119 | 119 | passed | 14 | 209 / 213 | 294 | 10,419 | 7,719 | 7,719 |
| extra/random-1203 | 1203 | passed | 14 | 200 / 267 | 703 | 3,415 | 0 | 0 |
| extra/random-1206 | 1206 | passed | 10 | 179 / 179 | 336 | 3,205 | 0 | 0 |
| extra/random-1334 | 1334 | passed | 7 | 249 / 259 | 657 | 3,061 | 0 | 0 |
| extra/random-1406 | 1406 | passed | 4 | 177 / 184 | 353 | 3,200 | 0 | 0 |
| extra/random-1406 | 1 | passed | 4 | 180 / 184 | 340 | 3,310 | 0 | 0 |
| extra/random-1406 | 2 | passed | 4 | 180 / 184 | 348 | 3,253 | 0 | 0 |
| extra/random-1543 | 1543 | passed | 9 | 124 / 157 | 192 | 3,019 | 0 | 0 |
| extra/random-1862 | 1862 | passed | 7 | 314 / 309 | 849 | 29,945 | 8,203 | 8,203 |
| extra/random-1905 | 1905 | **failed** (3) | 5 | 426 / 309 | 800 | 3,531 | 0 | 0 |
| extra/random-2 | 2 | passed | 8 | 248 / 265 | 508 | 3,133 | 0 | 0 |
| extra/random-218 | 218 | passed | 6 | 319 / 308 | 6,424 | 3,098 | 5,200 | 288 |
| extra/random-228 | 228 | passed | 5 | 263 / 264 | 543 | 3,864 | 0 | 0 |
| extra/random-295 | 295 | passed | 11 | 210 / 214 | 247 | 8,517 | 5,884 | 5,884 |
| extra/random-308 | 308 | passed | 6 | 125 / 121 | 145 | 8,535 | 5,853 | 5,853 |
| extra/random-413 | 413 | passed | 9 | 209 / 210 | 292 | 8,489 | 5,824 | 5,824 |
| extra/random-414 | 414 | passed | 10 | 307 / 307 | 521 | 3,097 | 0 | 0 |
| extra/random-7 | 7 | **failed** (2) | 8 | 68 / 68 | 232 | 28,862 | 7,233 | 7,233 |
| extra/random-914 | 914 | passed | 4 | 144 / 148 | 6,923 | 5,050 | 7,800 | 452 |
| extra/random-921 | 921 | passed | 8 | 316 / 311 | 2,083 | 3,323 | 1,600 | 0 |
| extra/relay-restarts | 41 | passed | 12 | 147 / 148 | 2,824 | 2,780 | 2,200 | 0 |
| extra/repair | 6 | passed | 30 | 250 / 259 | 491 | 2,753 | 0 | 0 |
| extra/small-disks | 5 | passed | 5 | 97 / 97 | 117 | 3,406 | 672 | 672 |
| extra/small-failover | 3 | passed | 6 | 208 / 208 | 585 | 3,030 | 0 | 0 |
| extra/small-lossy | 6 | passed | 8 | 248 / 284 | 422 | 2,814 | 0 | 0 |
| extra/small-steady | 1 | passed | 6 | 129 / 129 | 190 | 3,089 | 0 | 0 |
| extra/small-zombies | 4 | passed | 6 | 209 / 211 | 579 | 5,276 | 2,596 | 2,596 |
| extra/soak | 12 | **failed** (4) | 300 | 263 / 264 | 954 | 3,339 | 0 | 0 |
| extra/splits | 21 | passed | 12 | 216 / 213 | 608 | 3,151 | 0 | 0 |
| extra/standby | 3 | passed | 40 | 246 / 250 | 852 | 2,927 | 533 | 0 |
| extra/stores | 12 | passed | 30 | 96 / 96 | 122 | 3,081 | 0 | 0 |
| extra/stretched-1018 | 1018 | passed | 10 | 320 / 311 | 564 | 15,808 | 12,962 | 12,962 |
| extra/stretched-1030 | 1030 | passed | 10 | 249 / 259 | 466 | 3,193 | 0 | 0 |
| extra/together | 14 | passed | 30 | 240 / 239 | 768 | 2,732 | 1,267 | 0 |
| extra/two-stores | 15 | **failed** (2) | 4 | 148 / 147 | 239 | 13,131 | 10,409 | 10,409 |
| extra/unmutes | 1 | **failed** (4) | 40 | 153 / 273 | 738 | 3,000 | 0 | 0 |
| extra/unmutes-and-drains | 712 | passed | 30 | 207 / 210 | 354 | 3,112 | 0 | 0 |

1. It admitted 297 rooms, which kept three relays 46% busy. When one died, the other two filled their cores, and five promises broke. To see whether the last changes were the cause, we then ran it three times
   beside a1a48f6, with the seeds above. The final code: **failed** with 330 rooms; **invalid** with 323 rooms; **invalid** with 264 rooms. a1a48f6: **failed** with 280 rooms; **invalid** with 323 rooms; **invalid** with 298 rooms. Then each ran alone, and both failed, with 322 and 332 rooms.
   So the last changes are not the cause: a1a48f6 had passed three runs of three on this machine three hours before. We infer that its host had become busier, as the baseline's packets too cost an eighth more. That is no excuse, for
   admission is meant to find its own limit. In the first run control also took 119 rooms from a relay within 3 s of the death, with no verdict on it, which by our reading means that [a starved relay was taken to limp](../health.md#what-came-before).
2. [As they must](../two-stores.md).
3. [Not mended](../odd-scenarios.md#what-still-fails).
4. Each broke only the floor of `speaker_delay`, in several rooms within the same 200 ms. A build had just begun on other cores, so we suspect a stall of the machine, and have not shown it. Neither was run again. Nothing grew in the soak.

`make bench` gave 2.48 µs a packet, which is 0.70 of the bare loop's, 0.36 MiB a speaker, and a mixer at 1.33 times its fixed work. A room among 400 cost 0.54 of one among 100.

### The commits just before

| commit | runs |
|---|---|
| 5e8782b | Of 62 small runs, 58 passed. `random-295` [failed](../health.md#a-narrow-link), as did the two with two stores, and one was invalid. Of four of `joins-and-drains`, one passed and three were invalid, two of those with breaches. |
| 62fc3c4 | **`failover` [failed](../capture-times.md).** `zombies`, `disks`, `lossy` and three of `capped` passed. Of 62 small runs, 50 passed and the two with two stores failed. Ten were invalid, since by mistake another load had their cores; `content` broke in one. Run again, nine of those passed, and in one the machine stopped for seconds. |
| 1789423 | `failover`, `zombies`, `disks`, `lossy`, `moves` and two of `capped` passed. Of 59 small runs, 55 passed; `narrow-relay` and the two with two stores failed, and `flapping` was invalid and then passed. Four large runs met that same other load: three were invalid, and `overload-mixers` failed. |

### How many rooms, and what stops it

At [a1a48f6](earlier.md), `main.yaml` passed three times out of three with **730 rooms, 45.6 for each allotted core**. The target was 400, and the goal 800. Asked for 800 (at 5d77e24), admission refused from room 745 on, and all else held.
The mixers that were left were then 90% busy, [four fifths of it with the fixed work](../mixer-cpu.md#is-800-rooms-within-reach), and the relays half. We chose 730 from that; `kitelab capacity` has not been run on this file, and the final code only with 400.

The number belongs to the machine. A Zen 5 passed three runs with 680 while its host was quiet, and was refused from 745 on too. These ran on a Zen 3:

| commit | rooms | admission | what happened |
|---|---|---|---|
| 32bb52d | 800 | off | Failed. The mixers were at 93 to 100% after one died, and the relays at 75 to 95%. |
| 32bb52d | 700 | on | Refused from room 492 on, and reached 628. All else held. |
| d97e446 | 700 | on | Refused from room 590 on. All else held. |
| d97e446 | 720 | off | Failed, with relays at 90% and mixers at 95 to 99% in the takeover. |
| 7ca557d | 680 | on | Refused the last room. All else held, with no stall. |
| 7ca557d | 720 | on | Refused from room 683 on, and reached 703. All else held, with no stall. |

There admission stopped at about 680, for the relays' sake, with a quarter of their time to spare. The mixers stop at about 730: three quarters of their time is the
fixed work, which for 800 rooms is over 70% of three cores before anything else is done. So the goal needs both a mixer with half [the overhead](../mixer-cpu.md) and a
relay that makes [fewer trips through the kernel](../prefetching.md).

## What format 4 cost

`steady.yaml`, three runs of each commit in turn, on an EPYC whose host stole up to 63% of a server's cores in all but the first. Two of de516b6's were invalid by the lab's lag; the other four passed.

| | 03ce295, format 3 | de516b6, format 4 |
|---|---|---|
| Relays' cores | 1.22, 1.44, 1.50 | 1.68 (invalid), 1.71 (invalid), 1.52 |
| Relays' memory, MB | 707, 742, 731 | 1,107, 1,159, 1,069 |
| A change, p50 and p99 in ms | 12 and 41, 25 and 90, 31 and 123 | 36 and 190, 69 and 276, 27 and 108 |

So relays take half as much memory again. The other differences are within what the host did.

[cost-of-the-quarantine.md](cost-of-the-quarantine.md) compares `main.yaml` and `exposed.yaml` with 0.7.0.
