# Earlier runs

[bench.md](bench.md) has `main.yaml`, `forward.yaml`, `steady.yaml` and `crowd.yaml`, from a quiet machine.
[many-machines.md](../many-machines.md) explains the `peak-*.json` files, and [one-machine.md](../one-machine.md) has `storm.yaml`.
[The soak](../soak.md) has a page of its own.

## a1a48f6

All ten frozen scenarios that fit one machine passed, on a quiet Xeon.

| scenario | seed | verdict | rooms | p99, audio / video | speaker gap | behind live | hold | stall |
|---|---|---|---|---|---|---|---|---|
| steady | 1 | passed | 100 | 97 / 97 | 87 | 3,172 | 0 | 0 |
| forward | 2 | passed | 300 | 107 / 107 | 102 | 2,741 | 0 | 0 |
| lossy | 6 | passed | 300 | 250 / 257 | 521 | 3,173 | 0 | 0 |
| failover | 3 | passed | 150 | 209 / 208 | 716 | 3,814 | 533 | 0 |
| zombies | 4 | passed | 120 | 208 / 209 | 2,380 | 11,006 | 8,263 | 8,263 |
| disks | 5 | passed | 100 | 98 / 98 | 181 | 4,455 | 1,776 | 1,776 |
| main | 7 | passed | 400 | 262 / 272 | 973 | 3,564 | 533 | 0 |
| main | 1709 | passed | 400 | 259 / 268 | 900 | 3,559 | 534 | 0 |
| main | 1710 | passed | 400 | 261 / 271 | 845 | 3,533 | 533 | 0 |
| main, 100 | 7 | passed | 100 | 248 / 256 | 801 | 3,442 | 533 | 0 |
| main, 730 | 1704 | passed | 730 | 289 / 296 | 950 | 3,700 | 600 | 0 |
| main, 730 | 1707 | passed | 730 | 296 / 301 | 934 | 3,552 | 534 | 0 |
| main, 730 | 1708 | passed | 730 | 292 / 298 | 952 | 3,471 | 666 | 0 |
| storm | 8 | passed | 2,200 | 300 / 304 | 1,206 | 3,252 | 0 | 0 |
| storm | 1702 | passed | 2,200 | 300 / 303 | 1,160 | 3,223 | 0 | 0 |
| storm | 1705 | passed | 2,200 | 300 / 303 | 1,132 | 3,252 | 0 | 0 |
| crowd | 9 | passed | 201 | 148 / 148 | 272 | 3,680 | 0 | 0 |
| crowd | 1703 | passed | 201 | 148 / 148 | 283 | 3,377 | 0 | 0 |
| crowd | 1706 | passed | 201 | 148 / 148 | 277 | 3,570 | 0 | 0 |
| overload | 10 | passed | 291 | 308 / 315 | 987 | 3,162 | 0 | 0 |
| overload | 1004 | passed | 282 | 313 / 321 | 932 | 3,156 | 534 | 0 |
| overload | 1701 | passed | 282 | 309 / 317 | 898 | 3,157 | 534 | 0 |
| overload, 400 rooms and no admission | 10 | **failed** (1) | 337 | 537 / over 10,000 | 21,750 | 3,147 | 1,867 | 0 |
| overload, 450 rooms and no admission | 10 | **failed** (1) | 379 | 1,160 / over 10,000 | 23,817 | 5,061 | 8,000 | 2,427 |
| overload, 460 rooms and no admission | 10 | **invalid** (1) | 388 | 1,053 / over 10,000 | 20,128 | 3,280 | 1,800 | 597 |
| extra/alone | 21 | passed | 12 | 214 / 212 | 7,122 | 9,242 | 7,000 | 6,550 |
| extra/blind | 1 | passed | 4 | 96 / 96 | 84 | 2,695 | 0 | 0 |
| extra/bystanders | 6 | passed | 300 | 250 / 257 | 495 | 3,169 | 0 | 0 |
| extra/capped | 12 | passed | 76 | 212 / 213 | 734 | 3,158 | 0 | 0 |
| extra/capped | 13 | passed | 76 | 211 / 212 | 763 | 3,165 | 0 | 0 |
| extra/capped | 14 | passed | 77 | 214 / 214 | 713 | 3,183 | 0 | 0 |
| extra/catalog | 16 | passed | 30 | 147 / 147 | 275 | 4,410 | 1,755 | 1,755 |
| extra/degraded | 0 | passed | 15 | 98 / 98 | 179 | 2,744 | 1,467 | 0 |
| extra/degraded-badly | 21 | passed | 12 | 214 / 212 | 353 | 4,046 | 1,600 | 0 |
| extra/degraded-control | 25 | passed | 12 | 215 / 213 | 293 | 2,714 | 0 | 0 |
| extra/dominoes | 21 | passed | 12 | 216 / 215 | 970 | 3,509 | 0 | 0 |
| extra/flapping | 12 | passed | 120 | 0 / 0 | 0 | 2,768 | 0 | 0 |
| extra/frozen | 21 | passed | 12 | 215 / 212 | 355 | 3,243 | 0 | 0 |
| extra/harmless | 21 | passed | 12 | 215 / 212 | 364 | 3,276 | 0 | 0 |
| extra/hasty | 24 | passed | 14 | 210 / 212 | 915 | 3,147 | 0 | 0 |
| extra/joins | 6 | passed | 40 | 250 / 262 | 447 | 2,747 | 0 | 0 |
| extra/moves | 41 | passed | 500 | 312 / 312 | 1,096 | 3,140 | 800 | 0 |
| extra/narrow-leader | 1 | passed | 5 | 145 / 147 | 229 | 3,358 | 133 | 133 |
| extra/newcomers | 21 | passed | 12 | 98 / 99 | 103 | 9,039 | 6,432 | 6,432 |
| extra/newcomers-cuts | 21 | passed | 12 | 97 / 97 | 101 | 11,023 | 8,438 | 8,438 |
| extra/newcomers-shorter | 21 | passed | 12 | 99 / 99 | 100 | 7,445 | 4,745 | 4,745 |
| extra/newcomers-stores | 21 | passed | 12 | 99 / 99 | 113 | 7,244 | 4,605 | 4,605 |
| extra/odd-links | 22 | passed | 19 | 256 / 298 | 454 | 3,256 | 0 | 0 |
| extra/outage-of-ledger | 1 | passed | 20 | 107 / 104 | 128 | 17,517 | 14,797 | 14,797 |
| extra/outage-of-stores | 1 | passed | 20 | 99 / 98 | 100 | 2,733 | 0 | 0 |
| extra/outage-with-exits | 1 | passed | 20 | 99 / 98 | 94 | 10,496 | 7,796 | 7,796 |
| extra/overload-mixers | 31 | passed | 291 | 251 / 260 | 556 | 3,168 | 0 | 0 |
| extra/random-10 | 10 | passed | 13 | 313 / 311 | 923 | 3,362 | 0 | 0 |
| extra/random-100 | 100 | passed | 5 | 125 / 126 | 595 | 2,987 | 0 | 0 |
| extra/random-11 | 11 | passed | 5 | 180 / 184 | 340 | 2,999 | 0 | 0 |
| extra/random-1113 | 1113 | passed | 6 | 219 / 261 | 488 | 3,296 | 0 | 0 |
| extra/random-119 | 119 | passed | 14 | 209 / 213 | 299 | 10,079 | 7,350 | 7,350 |
| extra/random-1203 | 1203 | passed | 14 | 261 / 251 | 667 | 3,474 | 0 | 0 |
| extra/random-1206 | 1206 | passed | 10 | 192 / 181 | 348 | 3,116 | 0 | 0 |
| extra/random-1334 | 1334 | passed | 7 | 249 / 271 | 607 | 3,065 | 534 | 0 |
| extra/random-1406 | 1406 | **failed** (3) | 4 | 180 / 177 | 397 | 3,653 | 1,000 | 0 |
| extra/random-1543 | 1543 | passed | 9 | 125 / 122 | 183 | 3,090 | 0 | 0 |
| extra/random-2 | 2 | passed | 8 | 248 / 270 | 499 | 3,225 | 0 | 0 |
| extra/random-218 | 218 | passed | 6 | 312 / 310 | 6,228 | 3,124 | 5,200 | 314 |
| extra/random-228 | 228 | passed | 5 | 260 / 264 | 493 | 3,267 | 0 | 0 |
| extra/random-295 | 295 | passed | 11 | 211 / 213 | 286 | 8,584 | 5,902 | 5,902 |
| extra/random-308 | 308 | passed | 6 | 128 / 121 | 172 | 8,951 | 6,191 | 6,191 |
| extra/random-413 | 413 | passed | 9 | 209 / 211 | 295 | 8,548 | 5,828 | 5,828 |
| extra/random-414 | 414 | passed | 10 | 310 / 310 | 412 | 3,091 | 0 | 0 |
| extra/random-7 | 7 | **failed** (2) | 8 | 68 / 67 | 256 | 28,808 | 7,162 | 7,162 |
| extra/random-914 | 914 | passed | 4 | 147 / 145 | 6,961 | 4,694 | 7,600 | 527 |
| extra/random-921 | 921 | passed | 8 | 314 / 383 | 2,383 | 3,381 | 1,600 | 0 |
| extra/relay-restarts | 41 | passed | 12 | 147 / 148 | 2,656 | 2,766 | 2,200 | 0 |
| extra/repair | 6 | passed | 30 | 248 / 257 | 435 | 2,729 | 0 | 0 |
| extra/small-disks | 5 | passed | 5 | 97 / 97 | 82 | 3,239 | 533 | 533 |
| extra/small-failover | 3 | passed | 6 | 210 / 207 | 643 | 3,027 | 0 | 0 |
| extra/small-lossy | 6 | passed | 8 | 247 / 265 | 366 | 2,806 | 0 | 0 |
| extra/small-steady | 1 | passed | 6 | 98 / 97 | 89 | 3,063 | 0 | 0 |
| extra/small-zombies | 4 | passed | 6 | 208 / 210 | 588 | 5,108 | 2,421 | 2,421 |
| extra/soak | 12 | passed | 300 | 262 / 264 | 768 | 3,363 | 0 | 0 |
| extra/splits | 21 | passed | 12 | 215 / 212 | 965 | 3,363 | 0 | 0 |
| extra/standby | 3 | passed | 40 | 240 / 241 | 782 | 2,730 | 533 | 0 |
| extra/stores | 12 | passed | 30 | 97 / 96 | 93 | 3,083 | 0 | 0 |
| extra/stretched-1018 | 1018 | passed | 10 | 311 / 311 | 513 | 15,823 | 12,829 | 12,829 |
| extra/stretched-1030 | 1030 | passed | 10 | 248 / 263 | 442 | 3,167 | 0 | 0 |
| extra/together | 14 | passed | 30 | 239 / 239 | 756 | 2,722 | 1,400 | 0 |
| extra/two-stores | 15 | **failed** (2) | 4 | 148 / 147 | 245 | 13,077 | 10,397 | 10,397 |
| extra/unmutes | 1 | passed | 40 | 109 / 144 | 244 | 2,743 | 0 | 0 |
| extra/unmutes-and-drains | 712 | passed | 30 | 208 / 211 | 329 | 3,103 | 0 | 0 |

1. As they should. With admission the most rooms were 326 to 337, which is over 80% of what does not pass without it. The target is 70%.
2. [As they must](../two-stores.md).
3. [A narrow link fills up](../health.md#a-narrow-link) when its fault no longer excuses anything.

`make bench` gave 2.46 µs a packet, which is 0.76 of the bare loop's, 0.36 MiB a speaker, and a mixer at 1.32 times its fixed work. A room among 400 cost 0.54 of one among 100.
`random-1543` ran 16 more times, and passed.

## The commits just before a1a48f6

| commit | on | runs |
|---|---|---|
| 70385f7 | Xeon | `steady`, `failover`, `zombies`, `disks`, three of `capped` and the soak passed. Of 57 more files, 54 passed. `random-1543` [failed](../repair.md#wrong-guesses), and so did the two with two stores. |
| 5d77e24 | Xeon | `main` and the soak passed. Of 54 more files, 51 passed. `random-921` [failed](../health.md#what-came-before), and so did the two with two stores. |
| 5d77e24 | Zen 5 | `make bench` passed, and so did one more each of `main`, `storm` and `crowd`. **The storms stalled for 1 and 46 ms. `main` failed with 680 rooms**, while the host took up to 3.8 cores: admission refused from room 651 on, and all else held. The reports of later runs were lost with the machine. |
| a7796a3 | Zen 5 | `storm` passed, and `main` with 400 and 680 rooms. |

## 999335a

`main.yaml` passed three runs of three with 680 rooms, and then failed with 400, on a busy host. A is a Zen 5, and B a fresh Zen 3 each time.

| scenario | seed | on | verdict | rooms | p99, audio / video | speaker gap | behind live | hold | stall |
|---|---|---|---|---|---|---|---|---|---|
| forward | 2 | A | passed | 300 | 113 / 113 | 105 | 2,741 | 0 | 0 |
| main, 680 | 7 | A | passed | 680 | 308 / 311 | 978 | 3,693 | 534 | 0 |
| main, 680 | 91 | A | passed | 680 | 306 / 308 | 1,016 | 3,595 | 0 | 0 |
| main, 680 | 92 | A | passed | 680 | 306 / 308 | 964 | 3,567 | 0 | 0 |
| main, as written | 7 | A | **failed** (1) | 400 | 343 / 407 | 1,364 | 4,177 | 764 | 598 |
| main, 100 | 7 | A | passed | 100 | 249 / 257 | 831 | 3,272 | 533 | 0 |
| storm | 9 | A | passed | 2,200 | 304 / 308 | 1,244 | 3,254 | 0 | 0 |
| storm | 10 | A | passed | 2,200 | 304 / 307 | 1,221 | 3,242 | 0 | 0 |
| storm | 8 | A | **invalid** (2) | 2,200 | 372 / 396 | 1,332 | 4,769 | 2,042 | 2,042 |
| storm | 8 | A | passed | 2,200 | 311 / 318 | 1,333 | 3,252 | 0 | 0 |
| crowd | 9 | A | passed | 201 | 160 / 160 | 339 | 3,475 | 18 | 18 |
| crowd | 133 | A | passed | 201 | 159 / 159 | 336 | 3,469 | 0 | 0 |
| crowd | 135 | A | passed | 201 | 160 / 160 | 295 | 3,455 | 0 | 0 |
| overload | 10 | A | passed | 197 | 307 / 314 | 1,064 | 3,151 | 0 | 0 |
| overload | 1004 | A | passed | 219 | 308 / 315 | 882 | 3,159 | 534 | 0 |
| overload | 1005 | A | passed | 237 | 308 / 314 | 887 | 3,171 | 534 | 0 |
| overload, 270 rooms and no admission | 10 | A | **failed** (3) | 234 | 472 / over 10,000 | 5,131 | 3,173 | 0 | 0 |
| overload, 310 rooms and no admission | 10 | A | **invalid** (3) | 267 | 683 / over 10,000 | 22,108 | 3,167 | 2,666 | 0 |
| disks | 5 | A | passed | 100 | 97 / 97 | 159 | 4,414 | 1,744 | 1,744 |
| extra/capped | 12 | A | passed | 77 | 209 / 209 | 638 | 3,146 | 0 | 0 |
| failover | 3 | A | passed | 150 | 208 / 207 | 719 | 3,813 | 1,067 | 0 |
| lossy | 6 | A | passed | 300 | 255 / 263 | 515 | 3,173 | 0 | 0 |
| steady | 1 | A | passed | 100 | 98 / 98 | 92 | 3,213 | 0 | 0 |
| zombies | 4 | A | passed | 120 | 208 / 208 | 3,437 | 11,019 | 8,410 | 8,410 |
| extra/unmutes-and-drains | 712 | A | passed | 30 | 207 / 209 | 302 | 3,178 | 0 | 0 |

1. Six promises broke, nearly all in the 9 s after the relay's death. **`content` broke 38 times**, in one room whose sound was mixed 153 ms early. The lab lagged 19 ms, where it had lagged 3 and
   20 is invalid. The mixers cost a quarter more for each room, and the bare loop had just taken 7.9 µs. Minutes later we saw the host take up to 3.8 cores, but we did not measure that during the run. We
   take the early sound for [a connection whose every probe met a queue](../capture-times.md). ebcb421 has since [addressed that](../capture-times.md).
2. The lab lagged 30 ms, while the host took up to 3.8 cores. So we ran the seed again.
3. As they should. With admission the most rooms were 225 to 273, which is over 80% of what does not pass without it. The target is 70%.

`make bench` gave 2.83 µs a packet, 0.36 MiB a speaker, and a mixer at 1.31 times its fixed work. A room among 400 cost 0.46 of one among 100.

## The commits just before it

65ce940 differs from 999335a by two rules, for the order of two streams and for the pace of keyframe requests.

| at 65ce940 | seed | on | verdict | rooms | p99, audio / video | speaker gap | behind live | hold | stall |
|---|---|---|---|---|---|---|---|---|---|
| steady, the worst of three | 1 | B | two passed, and this was **invalid** | 100 | 396 / 395 | 738 | 3,226 | 0 | 0 |
| lossy | 6 | B | passed | 300 | 260 / 269 | 529 | 3,173 | 0 | 0 |
| failover | 3 | B | passed | 150 | 209 / 208 | 722 | 3,914 | 534 | 0 |
| zombies | 4 | B | passed | 120 | 210 / 210 | 2,381 | 11,510 | 8,890 | 8,890 |
| disks | 5 | B | passed | 100 | 99 / 99 | 299 | 5,742 | 1,825 | 1,825 |
| extra/capped, the worst of three | 12 | B | all passed | 77 | 211 / 212 | 777 | 3,160 | 600 | 0 |

The long holds of `zombies.yaml` fall in its seconds without a majority, and those of `disks.yaml` in its power loss on every store. `random-7` and `two-stores` failed each time below, [as they must](../two-stores.md).

| commit | runs |
|---|---|
| 65ce940 | One storm and one overload passed. Of 51 more files of `scenarios/extra`, 47 passed. `random-119` [failed by one packet](../corrections-to-the-lab.md#a-packet-cut-in-two). `degraded-badly` failed, with holds of 4.6 s, probably because another run was on its cores by mistake. |
| 47da469 | Three crowds and three overloads passed. Of 49 files, 45 passed. `degraded-badly` [failed](../odd-scenarios.md#what-still-fails), and so did `overload-mixers`, with stalls of 13 s, in the same mistake. [The soak](../soak.md) was invalid. |
| c559b5a | Three crowds and `failover` passed. Of 47 files, 44 passed, and `random-119` failed. |
| e8aa60b | Of 39 files, 36 passed, and `alone` [failed](../outages.md). |
| 177099a | `moves` was invalid, on three cores. |
| 4771113 | Three storms passed, with no stall. |
| 9469491 | A storm passed on only 23 cores, with a stall of 234 ms. At 464c375 one had just passed on all 32. `degraded-badly` [failed two runs of four](../signaling.md#a-join-that-races-a-swap). |

## 464c375

A's host was busier than before: the same code needed 27 cores for the storm, where it had needed 22.

| scenario | seed | on | verdict | rooms | p99, audio / video | speaker gap | behind live | hold | stall |
|---|---|---|---|---|---|---|---|---|---|
| steady, the worst of three | 1 | B | all passed | 100 | 97 / 97 | 105 | 3,220 | 0 | 0 |
| forward, the worst of three | 2 | B | all passed | 300 | 127 / 126 | 126 | 2,767 | 0 | 0 |
| lossy | 6 | B | passed | 300 | 260 / 269 | 554 | 3,176 | 0 | 0 |
| failover | 3 | A | passed | 150 | 211 / 211 | 723 | 4,087 | 1,134 | 0 |
| zombies | 4 | A | passed | 120 | 211 / 211 | 5,024 | 13,047 | 10,373 | 10,373 |
| disks | 5 | B | passed | 100 | 98 / 98 | 164 | 5,756 | 1,820 | 1,820 |
| main, as written | 7 | A | passed | 400 | 294 / 300 | 951 | 3,468 | 533 | 0 |
| main, 640 | 7 | A | **failed** (3) | 580 | 321 / 324 | 1,147 | 4,234 | 534 | 0 |
| main, 500 | 7 | A | passed | 500 | 295 / 301 | 1,035 | 3,688 | 534 | 0 |
| main, 500 | 75 | A | passed | 500 | 301 / 306 | 987 | 3,615 | 534 | 0 |
| main, 500 | 76 | A | passed | 500 | 305 / 307 | 944 | 3,567 | 0 | 0 |
| storm | 8 | A | **failed** (1) | 2,200 | 326 / 337 | 1,467 | 3,280 | 276 | 276 |
| storm | 9 | A | **failed** (2) | 2,200 | 321 / 331 | 1,538 | 3,319 | 1,600 | 289 |
| storm | 10 | A | passed | 2,200 | 314 / 324 | 1,573 | 3,277 | 2,200 | 550 |
| crowd | 9 | B | passed | 201 | 153 / 153 | 312 | 3,435 | 0 | 0 |
| crowd | 103 | B | passed | 201 | 153 / 153 | 289 | 3,434 | 0 | 0 |
| crowd | 105 | B | passed | 201 | 153 / 153 | 308 | 3,617 | 0 | 0 |
| overload | 10 | A | passed | 242 | 324 / 341 | 914 | 3,145 | 533 | 0 |
| overload | 1004 | A | passed | 227 | 316 / 333 | 898 | 3,166 | 0 | 0 |
| overload | 1005 | A | passed | 170 | 310 / 317 | 931 | 3,151 | 0 | 0 |
| extra/capped | 12 | B | passed | 77 | 209 / 210 | 714 | 3,117 | 0 | 0 |

The long holds of `zombies.yaml` fall in its seconds without a majority, and those of `disks.yaml` in its power loss on every store. The overloads ran beside
other work: 1004 and 1005 beside each other, as when 1004 had failed.

1. One speaker's sound was missing from the feed for 1.4 s, from 3 s after the relay's death.
2. `content` broke 22 times, by sound that was mixed 154 ms apart, just after the relay's death. And one bystander had 92% in time.
3. Admission refused from room 565 on, and nothing else broke. We chose 500 after 640 had failed, so its passes do not undo that. We blame the host, since the
   relay's cost on `forward.yaml` is unchanged, but d4db803 was not run at 640 beside it.

The first two were [two bugs](../capture-times.md), since fixed.

### The commits just before

| commit | runs |
|---|---|
| 015afdf | **`main.yaml` failed twice at 640 rooms** on A: admission refused from room 533, and from 562. In the second, two answers also took too long. No other promise broke. So 464c375 ran at 500. On B, `main` at 160 rooms, `lossy`, `disks`, `capped`, `unmutes` and `joins` passed. |
| 01606a7 | `failover`, `zombies` and three overloads passed on A. Of 37 files of `scenarios/extra` on B, on three cores each, 30 passed. `joins`, `unmutes` and `standby` were invalid. `random-7` and `two-stores` failed [as they must](../two-stores.md), and `stretched-1018` [as before](../odd-scenarios.md). **`degraded-badly` failed**, by one join or unmute of 2.2 s. |
| 9db0d67 | Ten files of `scenarios/extra` on B were all invalid, while its host took 7 cores. On A, `flapping` was invalid on four cores, and was not run again. |
| f2391db, f737c81 | Three overloads passed, and `failover`, `zombies` and `disks`. |

## 9e6339d and d4db803

A and B are [the same two machines](README.md).

| scenario | commit | seed | on | verdict | rooms | p99, audio / video | speaker gap | behind live | hold | stall |
|---|---|---|---|---|---|---|---|---|---|---|
| steady | d4db803 | 2 | A | passed | 100 | 96 / 96 | 84 | 3,199 | 0 | 0 |
| forward | d4db803 | 2 | A | passed | 300 | 120 / 120 | 118 | 2,744 | 0 | 0 |
| lossy | d4db803 | 6 | A | passed | 300 | 251 / 258 | 549 | 3,161 | 0 | 0 |
| failover | 9e6339d | 3 | A | passed | 150 | 208 / 207 | 697 | 3,667 | 533 | 0 |
| failover | 9e6339d | 311 | A | passed | 150 | 207 / 206 | 683 | 3,681 | 534 | 0 |
| failover | d4db803 | 312 | B | **invalid** (1) | 150 | over 10,000 / over 10,000 | 44,349 | 9,982 | 36,534 | 6,723 |
| failover | d4db803 | 312 | A | passed | 150 | 208 / 208 | 720 | 3,822 | 600 | 0 |
| zombies | 9e6339d | 4 | A | passed | 120 | 208 / 208 | 2,651 | 10,484 | 7,876 | 7,876 |
| zombies | 9e6339d | 411 | A | passed | 120 | 208 / 208 | 8,338 | 10,993 | 8,314 | 8,314 |
| zombies | d4db803 | 412 | B | **invalid** (1) | 120 | over 10,000 / over 10,000 | 35,051 | 15,244 | 16,600 | 12,064 |
| zombies | d4db803 | 412 | A | passed | 120 | 208 / 208 | 1,706 | 10,521 | 7,873 | 7,873 |
| disks | 9e6339d | 5 | A | passed | 100 | 97 / 96 | 94 | 5,839 | 1,636 | 1,636 |
| disks | 9e6339d | 511 | A | passed | 100 | 96 / 96 | 91 | 5,959 | 1,585 | 1,585 |
| disks | d4db803 | 512 | B | **invalid** (1) | 100 | over 10,000 / over 10,000 | 26,624 | 11,042 | 20,867 | 7,768 |
| disks | d4db803 | 512 | A | passed | 100 | 99 / 99 | 214 | 6,079 | 1,848 | 1,848 |
| main, 640 | d4db803 | 7 | A | passed | 640 | 303 / 306 | 958 | 3,534 | 600 | 0 |
| main, 640 | d4db803 | 73 | A | passed | 640 | 308 / 311 | 910 | 3,494 | 534 | 0 |
| main, 640 | d4db803 | 74 | A | passed | 640 | 298 / 303 | 987 | 3,555 | 534 | 0 |
| main, 640 | 9e6339d | 71 | B | **invalid** (2) | 556 | over 10,000 / over 10,000 | 9,217 | 57,739 | 53,033 | 53,033 |
| main, 640 | 9e6339d | 72 | B | passed | 640 | 320 / 322 | 997 | 3,514 | 534 | 0 |
| main, 640 | 9e6339d | 73 | B | **failed** (3) | 635 | 346 / 368 | 1,285 | 6,389 | 3,337 | 3,337 |
| main, 160 | d4db803 | 7 | A | passed | 160 | 249 / 258 | 851 | 3,311 | 534 | 0 |
| main, 160 | 9e6339d | 71 | B | passed | 160 | 253 / 260 | 855 | 3,548 | 0 | 0 |
| storm | d4db803 | 8 | A | passed | 2,200 | 304 / 307 | 1,168 | 3,250 | 0 | 0 |
| storm | d4db803 | 9 | A | passed | 2,200 | 303 / 307 | 1,248 | 3,210 | 0 | 0 |
| storm | d4db803 | 10 | A | passed | 2,200 | 303 / 307 | 1,236 | 3,228 | 0 | 0 |
| crowd | d4db803 | 9 | A | passed | 201 | 150 / 150 | 289 | 3,298 | 0 | 0 |
| crowd | d4db803 | 101 | A | passed | 201 | 151 / 152 | 292 | 3,368 | 0 | 0 |
| crowd | d4db803 | 102 | A | passed | 201 | 151 / 151 | 279 | 3,446 | 0 | 0 |
| crowd | 9e6339d | 9 | B | passed | 201 | 153 / 153 | 292 | 3,682 | 0 | 0 |
| crowd | 9e6339d | 98 | B | passed | 201 | 153 / 153 | 295 | 3,499 | 0 | 0 |
| crowd | 9e6339d | 99 | B | passed | 201 | 153 / 152 | 281 | 3,588 | 0 | 0 |
| overload | d4db803 | 10 | A | passed | 248 | 304 / 311 | 972 | 3,153 | 0 | 0 |
| overload | d4db803 | 1003 | A | passed | 249 | 310 / 318 | 904 | 3,173 | 0 | 0 |
| overload | d4db803 | 1004 | A | **failed** (4) | 272 | 317 / 368 | 4,767 | 3,168 | 533 | 0 |
| overload | 9e6339d | 10 | B | passed | 212 | 306 / 313 | 1,025 | 3,144 | 534 | 0 |
| overload | 9e6339d | 1001 | B | passed | 230 | 306 / 313 | 942 | 3,174 | 0 | 0 |
| overload | 9e6339d | 1002 | B | passed | 248 | 307 / 318 | 1,135 | 3,167 | 534 | 0 |
| extra/capped | 9e6339d | 1 | A | passed | 77 | 207 / 208 | 712 | 3,163 | 0 | 0 |
| extra/capped | d4db803 | 2 | B | passed | 77 | 212 / 212 | 734 | 3,142 | 0 | 0 |
| extra/together | 9e6339d | 14 | A | passed | 30 | 238 / 238 | 787 | 2,728 | 1,267 | 0 |
| extra/soak | fadf59f | 12 | A | passed | 300 | 262 / 264 | 768 | 3,375 | 0 | 0 |

The long holds and gaps of `zombies.yaml` fall in a run with six seconds without a majority, and those of `disks.yaml` in its power loss on every store.
The speaker gap of 8.3 s is the longest that we have seen there. It broke no promise, and was probably [one picture that came 8 s late](../a-late-picture.md).

1. The three ran at once, while the host took 12 of the 32 cores away. Most promises about time broke, and so did `content`: once by a picture that was 1.1 s late.
2. The host took 4 cores. `content` broke here too, by sound that was up to 369 ms late.
3. The host took 2 cores, but the lab was on time, so it counts. Five rooms were refused, and at least `live`, `seat_order`, `speaker_delay` and `mix_complete` broke
   after the relay's death. **640 rooms need the cores that they are given.** The pass of that seed on A followed no fix for it, and does not undo it.
4. Seeds 1003 and 1004 ran at the same time, on 16 cores each. The run was valid, and [broke `speaker_delay`](../admission.md#side-a-a-price-corrected-by-measured-cpu).

## Before those

These are all the runs of the other scenarios from 2d5cced to 1ee515c. They ran two or three at a time on one 32-core machine, with one disk
between them: `bin/kitelab run scenarios/NAME.yaml --seed N`. 10991cf changed only the lab, so it and bbbbd61 are the same system.
Times are in ms.

| scenario | commit | seed | verdict | rooms | p99, audio / video | speaker gap | behind live | hold | stall | repair overhead |
|---|---|---|---|---|---|---|---|---|---|---|
| failover | 2d5cced | 3 | passed | 150 | 210 / 210 | 755 | 3,658 | 0 | 0 | 0.12 |
| failover | 2d5cced | 301 | passed | 150 | 211 / 211 | 710 | 3,608 | 0 | 0 | 0.12 |
| failover | 2d5cced | 302 | **failed** `mix_complete` | 150 | 212 / 214 | 732 | 4,095 | 1,067 | 0 | 0.12 |
| failover | 06ae4e5 | 3 | passed | 150 | 209 / 209 | 717 | 3,877 | 0 | 0 | 0.12 |
| failover | 06ae4e5 | 301 | passed | 150 | 209 / 208 | 677 | 3,760 | 533 | 0 | 0.12 |
| failover | 06ae4e5 | 302 | passed | 150 | 212 / 212 | 725 | 3,735 | 533 | 0 | 0.12 |
| failover | 10991cf | 3 | passed | 150 | 208 / 207 | 661 | 3,860 | 0 | 0 | 0.12 |
| failover | 10991cf | 301 | passed | 150 | 208 / 208 | 733 | 3,894 | 533 | 0 | 0.12 |
| failover | 10991cf | 302 | passed | 150 | 209 / 208 | 705 | 3,899 | 533 | 0 | 0.11 |
| zombies | 2d5cced | 4 | **invalid** | 120 | 373 / 397 | 3,513 | 11,515 | 8,832 | 8,832 | 0.14 |
| zombies | 2d5cced | 401 | passed | 120 | 209 / 210 | 4,709 | 12,956 | 10,247 | 10,247 | 0.13 |
| zombies | 2d5cced | 402 | **failed** `mix_complete`, `speaker_delay` | 120 | 212 / 212 | 4,573 | 12,526 | 9,911 | 9,911 | 0.13 |
| zombies | bbbbd61 | 4 | passed | 120 | 209 / 210 | 2,693 | 12,041 | 9,392 | 9,392 | 0.13 |
| zombies | bbbbd61 | 401 | passed | 120 | 209 / 209 | 3,879 | 11,646 | 8,951 | 8,951 | 0.13 |
| zombies | bbbbd61 | 402 | **failed** `speaker_delay` | 120 | 211 / 211 | 4,048 | 12,435 | 9,796 | 9,796 | 0.13 |
| zombies | 10991cf | 4 | passed | 120 | 210 / 210 | 3,438 | 12,030 | 9,329 | 9,329 | 0.13 |
| zombies | 10991cf | 401 | passed | 120 | 208 / 208 | 2,987 | 11,977 | 9,278 | 9,278 | 0.13 |
| zombies | 10991cf | 402 | passed | 120 | 209 / 209 | 4,048 | 11,982 | 9,372 | 9,372 | 0.13 |
| disks | bbbbd61 | 5 | passed | 100 | 97 / 97 | 142 | 5,669 | 1,610 | 1,610 | 0.02 |
| disks | bbbbd61 | 501 | passed | 100 | 98 / 98 | 174 | 5,004 | 1,802 | 1,802 | 0.02 |
| disks | bbbbd61 | 502 | passed | 100 | 98 / 98 | 170 | 4,751 | 1,905 | 1,905 | 0.02 |
| lossy | 10991cf | 6 | passed | 300 | 250 / 251 | 541 | 3,171 | 0 | 0 | 0.22 |
| lossy | 10991cf | 601 | passed | 300 | 251 / 252 | 505 | 3,167 | 0 | 0 | 0.22 |
| lossy | 10991cf | 602 | passed | 300 | 252 / 254 | 492 | 3,179 | 0 | 0 | 0.22 |
| lossy | 10991cf | 603 | passed | 300 | 251 / 252 | 551 | 3,188 | 0 | 0 | 0.22 |
| lossy | 10991cf | 604 | passed | 300 | 252 / 253 | 503 | 3,186 | 0 | 0 | 0.22 |
| overload | 10991cf | 10 | **failed** `speaker_delay` | 233 | 304 / 599 | 1,266 | 3,186 | 0 | 0 | 0.22 |
| overload | 1ee515c | 10 | **failed** `speaker_delay` | 246 | 296 / 365 | 978 | 3,180 | 534 | 0 | 0.22 |
| overload | 1ee515c | 1001 | **failed** `speaker_delay`, `mix_complete`, `hold`, `seat_order` | 252 | 949 / over 10,000 | 5,447 | 3,142 | 2,267 | 0 | 0.26 |
| overload | 1ee515c | 1002 | **failed** `speaker_delay`, `mix_complete`, `hold` | 242 | 738 / over 10,000 | 5,395 | 3,168 | 1,612 | 0 | 0.25 |

The long holds of `zombies.yaml` are its six seconds without a majority, and those of `disks.yaml` its power loss on every store.

- **`overload.yaml` does not pass.** [Admission lets in more than the relays carry after one dies](../admission.md#side-a-a-price-corrected-by-measured-cpu).
- **The two failures at 2d5cced** were both [a standby taken for spare](../warm-standby.md), and are fixed. The invalid run shared its cores with a build.
- **The failure at bbbbd61 is not fully explained.** Five speakers lost about a second each, just as the ledger came back. Four fit
  [a mistake of the checker's](../corrections-to-the-lab.md), which needs a relay to learn of a mute late. The fifth does not. The run of that seed
  which passed proves nothing about it: its record shows no such case, so the old checker would have passed it too. What could make a relay late is
  that a node then replaced a silent connection to etcd only after a second ([it no longer does](../knocking.md)), so it might find the returned ledger that much later than another. That could
  also break the 1 s of `absent` for speakers, though never for the feed. A starved, invalid run of three outages in a row showed 1.1 to 1.3 s.
  That lateness has since been [confirmed and fixed](../knocking.md).

Of our own files, `flapping` and `harmless` passed at c179ff5, and `degraded-control` just before it. An earlier `harmless` failed its read-back,
after we had removed its folder of logs while it ran. `capped` passed at 75f447a, and `random-7` [fails](../odd-scenarios.md).
