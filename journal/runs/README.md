# The last runs

d4db803 is the final code. 9e6339d lacks five lines of it, which act only on a sender who has sent no report for 4 s. Every run of the two is here,
or in [bench.md](bench.md) (`forward.yaml` and `steady.yaml` against the baseline), or in [odd-scenarios.md](../odd-scenarios.md) (36 random files).
[earlier.md](earlier.md) has older runs, and [many-machines.md](../many-machines.md) explains the `peak-*.json` files.

Both machines are virtual, with 32 cores of AMD EPYC, on hosts that have other guests. A is a Zen 5, and ran nothing else during `forward`, `main`,
`storm`, `crowd` and `overload`. B is a fresh Zen 3 each time. The command is `bin/kitelab run scenarios/NAME.yaml --seed N`. Times are in ms.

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
4. Seeds 1003 and 1004 ran at the same time, on 16 cores each. The run was valid, and [broke `speaker_delay`](../admission.md#it-still-fails-now-and-then).

## How many rooms, and what stops it

`main.yaml` passes three times out of three with **640 rooms, 40 for each allotted core**, on A. The target was 400, and the goal 800. These ran on B on the way:

| commit | rooms | admission | what happened |
|---|---|---|---|
| 32bb52d | 800 | off | Failed. The mixers were at 93 to 100% after one died, and the relays at 75 to 95%. |
| 32bb52d | 700 | on | Refused from room 492 on, and reached 628. All else held. |
| d97e446 | 700 | on | Refused from room 590 on. All else held. |
| d97e446 | 720 | off | Failed, with relays at 90% and mixers at 95 to 99% in the takeover. |
| 7ca557d | 680 | on | Refused the last room. All else held, with no stall. |
| 7ca557d | 720 | on | Refused from room 683 on, and reached 703. All else held, with no stall. |

Admission now stops at about 680, for the relays' sake, with a quarter of their time to spare. The mixers stop at about 730: three quarters of their time is the
fixed work, which for 800 rooms is over 70% of three cores before anything else is done. So the goal needs both a mixer with half [the overhead](../mixer-cpu.md) and a
relay that makes [fewer trips through the kernel](../prefetching.md).

On A, the servers together spend 13.8 ms a second on each of 640 rooms, which is 0.53 of what they spend on each of 160.
