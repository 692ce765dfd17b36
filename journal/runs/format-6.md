# Format 6 against format 5

3298f5c has format 5, and is "old" below. The two builds ran in turn, each with its own lab, on virtual EPYCs of 32 cores that did nothing else. Their hosts were not always quiet.
The command is `bin/kitelab run scenarios/NAME.yaml --seed N`, and times are in ms. No run of format 6 on this page broke `kept`.

## What it costs

`main.yaml`. Only the last pair had a quiet host and 400 rooms for both, so it alone compares CPU: **3.7% more for the servers, and 5.1% more stored bytes.** The aims were 5% and 15%.
The mixers take a tenth more CPU, and **2.2 times the memory**. In a heap profile at 80 rooms, 72 of a mixer's 172 MB were `leftover`'s copies of packets, which go back to each keyframe.
Cores and memory are those of control, relays, mixers, stores and edges. The bytes are the sum of `kiteline_store_saved_bytes_total`.

| seed | build | verdict | rooms | cores | memory, MB | stored, MB | video p99 | steal |
|---|---|---|---|---|---|---|---|---|
| 8101 | old | **failed** `capacity`, `seat_order` | 400 | 1.35, 3.47, 1.80, 0.76, 1.05 | 1135, 2375, 699, 1682, 1060 | 10,430 | 317 | 24% |
| | 873db37 | **invalid**; broke the same, and refused rooms | 350 | 1.26, 3.29, 1.81, 0.75, 1.05 | 1212, 2114, 1397, 1626, 990 | 9,606 | 323 | 34% |
| 8102 | old | **failed** `capacity`, from room 346 | 354 | 1.27, 3.20, 1.63, 0.70, 1.02 | 1065, 2370, 701, 1415, 992 | 9,326 | 340 | 33% |
| | 873db37 | **failed** `capacity`, from room 381 | 386 | 1.45, 3.20, 1.83, 0.74, 0.96 | 1082, 2385, 1637, 1556, 1049 | 10,500 | 308 | 3% |
| 8103 | old | passed | 400 | 1.39, 3.04, 1.66, 0.66, 0.89 | 1030, 2524, 687, 1555, 1115 | 10,425 | 299 | 1% |
| | 873db37 | **failed** `absent`, `capacity`, `seat_order`, `speaker_delay` | 400 | 1.39, 3.42, 1.94, 0.77, 1.03 | 1200, 2500, 1672, 1871, 1065 | 10,879 | 345 | 32% |
| 8531 | old | passed | 400 | 1.42, 3.05, 1.67, 0.68, 0.93 | 1044, 2566, 767, 1490, 1097 | 10,453 | 300 | 2% |
| | 2d56c56 | passed | 400 | 1.42, 3.11, 1.84, 0.73, 0.94 | 1077, 2438, 1689, 1626, 1070 | 10,990 | 303 | 2% |

- **The refusals** said that the relays were booked up. Admission goes by a benchmark that each relay runs as it starts, which on these machines gave from 114 to 171 rooms a core, low and high in both builds.
  We suspect low draws, and did not keep those of these runs.
- **`absent`** broke twice. We did not keep which clause. Starved small runs then broke it four times, [by a relay's retransmissions](../bugs/a-kicked-speaker-was-retransmitted.md).

## The other large scenarios

One run each. The first three ran side by side on cores of their own, and so did the last two.

| scenario | seed | cores | 2d56c56 | steal | old | steal |
|---|---|---|---|---|---|---|
| failover | 8511 | 12 | passed; announcements 1,335 apart, no stall; a speaker's gap 731 | 37% | **not passed**: the lab lagged 142, and six promises broke | 57% |
| zombies | 8512 | 10 | passed; 9,102 apart | 43% | **invalid**; 10,695 apart | 57% |
| disks | 8513 | 10 | passed; 4,559 apart | 49% | **invalid**; 7,555 apart | 58% |
| outage | 8521 | 14 | passed; 17,575 apart; the feeds lacked 26 of 901,301 audio packets, and no video | 0% | passed; 20,922 apart; 25 of 917,097 | 0% |
| lossy | 8522 | 18 | passed; p99 264 / 273, for 22% more bytes | 1% | passed; 262 / 270 | 0% |

`faraway` ran on eight cores at 2d16476, after [its failure on a shared machine](#on-a-shared-machine), with that seed, 8401, and with 8402 and 8403. All three passed, with holds of at most 600.
The feeds had at least 99.88% of the long links' audio and 96.8% of their video. The old build passed too, by a lab that has neither `kept` nor the floors for long links.

## Outages and failovers

Seven cells ran side by side: four of `quorum.yaml` on five cores each, and the others on four. The new build is 61ddd9d with the change of fc02df2.
All runs passed, but for the new build's `quorum` with seed 8212. That was **invalid**, as the lab lagged 21 ms under 22% steal, and every promise held.

| scenario | seeds | figure | old | new |
|---|---|---|---|---|
| quorum | 8211 to 8214 | announcements apart | 19,867, 19,496, 20,001, 19,381 | 16,630, 16,833, 16,867, 16,852 |
| | 8221 to 8224 | | 19,331, 19,232, 19,119, 19,753 | 16,432, 16,729, 16,408, 16,490 |
| | 8231 to 8234 | | 19,573, 19,197, 18,983, 19,631 | 16,553, 16,385, 16,577, 16,500 |
| | all twelve | hold | 18,548 to 19,062 | 18,742 to 20,047 |
| extra/small-outage | 8215, 8225, 8235 | announcements apart | 15,406, 15,119, 15,281 | 12,639, 12,960, 12,961 |
| | | hold | 12,753, 12,584, 12,754 | 13,757, 14,004, 14,523 |
| extra/dominoes | 8216, 8226, 8236 | hold | 0, 0, 0 | 1,466, 0, 1,467 |
| | | a speaker's gap | 761, 715, 810 | 1,539, 716, 1,476 |
| extra/together | 8217, 8227, 8237 | announcements apart | 1,570, 1,200, 1,073 | 1,552, 1,120, 1,208 |
| | | hold | 600, 666, 600 | 600, 667, 667 |

- **Announcements resume sooner, and the worst viewer holds no less.** In `small-outage` they hold 1 to 1.8 s more. We suspect [the short turns](../a-majority-returns.md), which delay a room's full drain, and have not shown it.
- **`dominoes` held in two runs of three,** within its limit. In another such run, whose logs we have, a room had both its relays in the zone that died. Why control had put them there is not traced.
- **`tls: bad record MAC`** is in the logs of both builds. Where we read it, a mixer's write to another store had just timed out, and no promise broke.
  We suspect a store's closing alert after a write that missed its deadline, and have not shown it.

## On a shared machine

These ran beside other tests, at load averages of 20 to 1,000, on eight cores or fewer.

| scenario | build | verdict | figures |
|---|---|---|---|
| extra/outages | old | passed | announcements 24,645 apart; hold 24,567 |
| | 873db37 | passed | 22,779; 24,650 |
| seed 8311 | the new build above | passed | 22,154; 24,515 |
| extra/small-outage | old | passed | 15,335; 13,197 |
| | 873db37 | passed | 13,571; 14,104 |
| extra/dominoes | 873db37 | passed | 2,037; 1,600 |
| extra/together | 873db37 | passed | 1,277; 667 |
| quorum, five runs | [with and without fc02df2](../a-majority-returns.md#result) | passed | 16,285 to 18,468 apart |
| main, 80 rooms | 61ddd9d | passed | the heap profile |
| main, 70 rooms and many seat changes, starved, four runs | [with and without 2d56c56](../bugs/a-kicked-speaker-was-retransmitted.md) | **failed** or **invalid** | |
| faraway, seed 8401 | 2d56c56 | **failed** `hold`, `live`, `seat_order` | 8,103; 4,546 |
| extra/dominoes, at the same time | old | **failed** the same three | 7,642; 7,106 |

During the last two the load average went from 4 to 520. They were separate cells of different builds, and stalled in the same ten seconds, so we suspect the shared disk or cores.
Earlier, on busy cores, format 6 had broken `live` and `hold` in `outages` twice, held for 27.8 s in `small-outage`, and lost two frames of `kept` at a relay's death in `dominoes`. None of that came again, and none is traced.
