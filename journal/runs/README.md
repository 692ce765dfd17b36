# The last runs

999335a is the final code. **`main.yaml` passed three runs of three on it with 680 rooms, and then failed with 400, on a busy host.** Every run of that commit is in the first table.
[bench.md](bench.md) has the baseline beside it, [odd-scenarios.md](../odd-scenarios.md) the random files, and [earlier.md](earlier.md) older runs.
[many-machines.md](../many-machines.md) explains the `peak-*.json` files.

Both machines are virtual, with 32 cores of AMD EPYC, on hosts that have other guests. A is a Zen 5, and B a fresh Zen 3 each time. The command is
`bin/kitelab run scenarios/NAME.yaml --seed N`. Times are in ms.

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
   take the early sound for [a connection whose every probe met a queue](../after-a-move.md). That is not mended, and the passes do not undo it.
2. The lab lagged 30 ms, while the host took up to 3.8 cores. So we ran the seed again.
3. As they should. With admission the most rooms were 225 to 273, which is over 80% of what does not pass without it. The target is 70%.

`make bench` gave 2.83 µs a packet, 0.36 MiB a speaker, and a mixer at 1.31 times its fixed work. A room among 400 cost 0.46 of one among 100.

## The commits just before

65ce940 differs from the final code by two rules, for the order of two streams and for the pace of keyframe requests.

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
| e8aa60b | Of 39 files, 36 passed, and `alone` [failed](../newcomers.md). |
| 177099a | `moves` was invalid, on three cores. |
| 4771113 | Three storms passed, with no stall. |
| 9469491 | A storm passed on only 23 cores, with a stall of 234 ms. At 464c375 one had just passed on all 32. `degraded-badly` [failed two runs of four](../signaling.md#a-join-that-races-a-swap). |

## How many rooms, and what stops it

`main.yaml` passes three times out of three with **680 rooms, 42.5 for each allotted core**, on A while its host is quiet. At 9469491 it passed once with 720. With 800, admission refused from room 745
on, and all else held with 774. The target was 400, and the goal 800. These ran on B on the way:

| commit | rooms | admission | what happened |
|---|---|---|---|
| 32bb52d | 800 | off | Failed. The mixers were at 93 to 100% after one died, and the relays at 75 to 95%. |
| 32bb52d | 700 | on | Refused from room 492 on, and reached 628. All else held. |
| d97e446 | 700 | on | Refused from room 590 on. All else held. |
| d97e446 | 720 | off | Failed, with relays at 90% and mixers at 95 to 99% in the takeover. |
| 7ca557d | 680 | on | Refused the last room. All else held, with no stall. |
| 7ca557d | 720 | on | Refused from room 683 on, and reached 703. All else held, with no stall. |

On B admission stopped at about 680, for the relays' sake, with a quarter of their time to spare. The mixers stop at about 730: three quarters of their time is the
fixed work, which for 800 rooms is over 70% of three cores before anything else is done. So the goal needs both a mixer with half [the overhead](../mixer-cpu.md) and a
relay that makes [fewer trips through the kernel](../prefetching.md).

On A the two limits meet, at about 745. At d4db803 there, the servers together spent 13.8 ms a second on each of 640 rooms, which is 0.53 of what they spend on each of 160.
