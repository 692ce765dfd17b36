# The last runs

464c375 is the final code. **`storm.yaml` passed only one of its three runs on it.** Every run of that commit is here, or in [bench.md](bench.md) (`forward.yaml` and
`steady.yaml` against the baseline), or in [odd-scenarios.md](../odd-scenarios.md) (30 random files). [earlier.md](earlier.md) has older runs, and
[many-machines.md](../many-machines.md) explains the `peak-*.json` files.

Both machines are virtual, with 32 cores of AMD EPYC, on hosts that have other guests. A is a Zen 5, and B a fresh Zen 3 each time. A's host was busier than for
[the runs before](earlier.md): the same code needed 27 cores for the storm, where it had needed 22. The command is `bin/kitelab run scenarios/NAME.yaml --seed N`. Times are in ms.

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

The first two are not explained. [one-machine.md](../one-machine.md#on-a-busier-host) has every storm on the way, and what we suspect.

## The commits just before

| commit | runs |
|---|---|
| 015afdf | **`main.yaml` failed twice at 640 rooms** on A: admission refused from room 533, and from 562. In the second, two answers also took too long. No other promise broke. So the final runs are at 500. On B, `main` at 160 rooms, `lossy`, `disks`, `capped`, `unmutes` and `joins` passed. |
| 01606a7 | `failover`, `zombies` and three overloads passed on A. Of 37 files of `scenarios/extra` on B, on three cores each, 30 passed. `joins`, `unmutes` and `standby` were invalid. `random-7` and `two-stores` failed [as they must](../two-stores.md), and `stretched-1018` [as before](../odd-scenarios.md). **`degraded-badly` failed**, by one join or unmute of 2.2 s. |
| 9db0d67 | Ten files of `scenarios/extra` on B were all invalid, while its host took 7 cores. On A, `flapping` was invalid on four cores, and was not run again. |
| f2391db, f737c81 | Three overloads passed, and `failover`, `zombies` and `disks`. |

The soak last ran at fadf59f.

## How many rooms, and what stops it

`main.yaml` passes three times out of three with **500 rooms, 31 for each allotted core**, on A. At d4db803, when its host was quieter, it did so with 640. The target was 400, and the goal 800. These ran on B on the way:

| commit | rooms | admission | what happened |
|---|---|---|---|
| 32bb52d | 800 | off | Failed. The mixers were at 93 to 100% after one died, and the relays at 75 to 95%. |
| 32bb52d | 700 | on | Refused from room 492 on, and reached 628. All else held. |
| d97e446 | 700 | on | Refused from room 590 on. All else held. |
| d97e446 | 720 | off | Failed, with relays at 90% and mixers at 95 to 99% in the takeover. |
| 7ca557d | 680 | on | Refused the last room. All else held, with no stall. |
| 7ca557d | 720 | on | Refused from room 683 on, and reached 703. All else held, with no stall. |

On a quiet host admission stops at about 680, for the relays' sake, with a quarter of their time to spare. The mixers stop at about 730: three quarters of their time is the
fixed work, which for 800 rooms is over 70% of three cores before anything else is done. So the goal needs both a mixer with half [the overhead](../mixer-cpu.md) and a
relay that makes [fewer trips through the kernel](../prefetching.md).

At d4db803 on A, the servers together spent 13.8 ms a second on each of 640 rooms, which is 0.53 of what they spend on each of 160.
