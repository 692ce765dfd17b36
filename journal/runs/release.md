# Every one-machine scenario, on the release

The command is `bin/kitelab run scenarios/NAME.yaml --seed N`, with a seed drawn for each run, on a virtual machine of 32 cores. Times are in ms.
The build is 838baf9e. One fix came after it, [to backstage sound](../bugs/late-backstage-sound-reached-a-new-moderator.md), which none of these files uses.
Runs on fewer than 32 cores shared the machine and its disk with others. A long stall in a run that passed falls in an outage.

| scenario | seed | cores | verdict | most rooms | video p99 | announcements apart | stall | steal |
|---|---|---|---|---|---|---|---|---|
| cold | 1879 | 32 | **failed**: `capacity` 1, `hold` 21, `mix_complete` 6, `speaker_delay` 78 | 2,000 | 10,000 | 3,352 | 2,020 | 9% |
| disks | 21870 | 10 | **failed**: `hold` 467, `live` 2 | 100 | 104 | 4,306 | 2,181 | 8% |
| exposed | 25618 | 32 | passed | 2,000 | 315 | 1,672 | 0 | 4% |
| failover | 12329 | 12 | **failed**: `hold` 1, `live` 6 | 150 | 216 | 3,539 | 2,081 | 7% |
| faraway | 18652 | 8 | passed | 12 | 262 | 1,480 | 0 | 2% |
| lossy | 24203 | 18 | passed | 300 | 286 | 646 | 0 | 3% |
| outage | 27075 | 14 | passed | 150 | 252 | 17,678 | 20,235 | 3% |
| overload | 1152 | 16 | passed | 208 | 330 | 1,042 | 0 | 4% |
| quorum | 10743 | 8 | passed | 80 | 105 | 16,239 | 18,502 | 12% |
| regions | 23113 | 32 | passed | 200 | 319 | 1,522 | 0 | 28% |
| sluggish | 29527 | 32 | passed | 1,000 | 308 | 8,108 | 12,948 | 4% |
| squeeze | 31188 | 16 | **failed**: `hold` 20, `speaker_delay` 7 | 205 | 366 | 8,588 | 8,517 | 4% |
| steady | 25592 | 8 | passed | 100 | 103 | 687 | 0 | 4% |
| storm | 4448 | 32 | **failed**: `capacity` 21, `hold` 9,938, `live` 1,909, `speaker_delay` 1 | 2,200 | 330 | 14,179 | 11,165 | 1% |
| zombies | 6400 | 10 | **failed**: `capacity` 1, `hold` 1,295, `live` 64 | 120 | 216 | 9,754 | 10,466 | 5% |
| crowd | three | 32 | passed all three | 201 | 151 to 152 | | 0 | 2% |
| forward | three | 32 | passed all three | 300 | 137 to 153 | | 0 | 1% |
| main | three | 32 | passed all three | 400 | 320 to 322 | | 0 | 11% |
| stock | three | 32 | **failed** all three: `capacity`, and once `speaker_delay` | 280 to 297 | 322 to 378 | | 0 | 45% |

The last four rows are of 34bcf221, on another machine, and have [a page of their own](release-throughput.md). No run broke `saved`, `numbers`, `content`, `seat_order`, `absent` or `kept`.

## The failures

- **`disks`, `failover` and `zombies`** ran side by side, and the first breach of each came within the same 3 s. One cell's commits were held up just then.
  We suspect a stall of the disk that they shared, and did not measure it. To test that, we ran them once more, with the same seeds and with `--dir` on a tmpfs:

| scenario | seed | cores | verdict | most rooms | video p99 | announcements apart | stall | steal |
|---|---|---|---|---|---|---|---|---|
| disks | 21870 | 10 | passed | 100 | 103 | 4,219 | 2,072 | 15% |
| failover | 12329 | 12 | passed | 150 | 216 | 1,335 | 86 | 14% |
| zombies | 6400 | 10 | passed | 120 | 215 | 9,206 | 9,956 | 11% |

- **`storm`** already held viewers before its first fault. Its stall is [about twice the last one](../twelve-thousand-at-once.md#full-size), and we have not traced why.
- **`cold`** held viewers for over 3 s, as before, and this time also missed the speakers' delay.
- **`squeeze`** had some rooms that were not well again 10 s after their relays' starvation had ended. That is not traced either.

## Mutants

`make mutants` at be7d2689, on eight cores, caught all 13 planted bugs. It still exited 1, because `backstage.yaml` broke `absent` once with no bug planted.
That led to [a fix](../bugs/a-kicked-speaker-was-retransmitted.md). The one run of that file since held `absent`, but was invalid.
