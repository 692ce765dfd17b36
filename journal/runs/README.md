# The last runs

a1a48f6 is the final code; only tests and documents came after. **Ten of the eleven frozen scenarios fit one machine, and all ten pass.** Three of our own fail.
[bench.md](bench.md) has the baseline beside it, [odd-scenarios.md](../odd-scenarios.md) the random files, and [earlier.md](earlier.md) older runs.
[many-machines.md](../many-machines.md) explains the `peak-*.json` files.

The machine is virtual, with 32 cores of Intel Xeon (Emerald Rapids), and its host took next to none of them. `main`, `storm` and `crowd` had it to themselves, and most others ran side by side on cores of their own.
The command is `bin/kitelab run scenarios/NAME.yaml --seed N`. Times are in ms. A long hold in a run that passed falls in an outage, such as the seconds of `zombies.yaml` without a majority.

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
3. [A narrow link fills up](../limping-nodes.md#a-link-that-is-narrow-and-not-yet-full) when its fault no longer excuses anything. This is not mended.

`make bench` gave 2.46 µs a packet, which is 0.76 of the bare loop's, 0.36 MiB a speaker, and a mixer at 1.32 times its fixed work. A room among 400 cost 0.54 of one among 100.
`random-1543` ran 16 more times, and passed.

## The commits just before

| commit | on | runs |
|---|---|---|
| 70385f7 | Xeon | `steady`, `failover`, `zombies`, `disks`, three of `capped` and the soak passed. Of 57 more files, 54 passed. `random-1543` [failed](../repair.md#wrong-guesses), and so did the two with two stores. |
| 5d77e24 | Xeon | `main` and the soak passed. Of 54 more files, 51 passed. `random-921` [failed](../verdicts.md#what-we-got-wrong), and so did the two with two stores. |
| 5d77e24 | Zen 5 | `make bench` passed, and so did one more each of `main`, `storm` and `crowd`. **The storms stalled for 1 and 46 ms. `main` failed with 680 rooms**, while the host took up to 3.8 cores: admission refused from room 651 on, and all else held. The reports of later runs were lost with the machine. |
| a7796a3 | Zen 5 | `storm` passed, and `main` with 400 and 680 rooms. |

## How many rooms, and what stops it

`main.yaml` passes three times out of three with **730 rooms, 45.6 for each allotted core**. The target was 400, and the goal 800. Asked for 800 (at 5d77e24), admission refused from room 745 on, and all else held.
The mixers that were left were then 90% busy, [four fifths of it with the fixed work](../mixer-cpu.md#is-800-rooms-within-reach), and the relays half. We chose 730 from that; `kitelab capacity` has not been run on this file.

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
