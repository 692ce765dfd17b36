# Every check, after the fixes

The checks ran on different builds, so each row names its own. In order, they are d4ab82c9, f26e3f6f and 193e7b20.

| check | build | outcome |
|---|---|---|
| the 73 scripts that showed the bugs of 7a828323 | d4ab82c9, f26e3f6f | all passed, once on each |
| `make upgrade`, on two cores | f26e3f6f | **Failed**, and was stopped after three drills. `rolling` was starved, and broke `kept` 18 times of 82 and many limits of time, none of them traced. `rolling-back` broke nothing. In `rolling-cameras` new viewers began 4.1 s behind. |
| its drill `rolling`, from 7a828323, on seven cores | 193e7b20 | passed |
| `stalls.yaml` | [see there](traced-overloads.md) | **broke `kept`** on three seeds of ten |
| `go run ./audit --runs all`, `make mutants` | | **Not run whole** on any of these. `make test` has four drills, and checks that each mutant still applies. |

## An independent record

It ran 647bc1ac, after which only [one small fix](../bugs/one-lost-part-hid-every-track.md) changed the servers.

- 70 rooms with 26 faults gave 7,435 timed requests and 234,496 mixed frames. **T5 broke:** seven pictures in one room's tracks lay 0.8 to 1 s off, 4 s after both relays had restarted. That was not repeated or traced.
  B3, B7, B9 to B11, D5, D9, D15, F1 to F4, F7, F9, F11, F13, K1, K3, K5, L5, O26, S1 to S7, S11 to S14, S17, T1 to T4, U9, U10, U12, V2, V8, W1 and W2 held.
- Its own WebRTC speakers showed no breach in 418,821 frames with 40 faults. A directed case found [a leak](../bugs/a-move-let-a-lagging-senders-mute-out.md#the-second-fix).

## Four large scenarios

7a828323 and d4ab82c9 ran in turn, each with its own lab, on 32 cores of an EPYC that ran nothing else, and on its disk. `overload` and `squeeze` ran side by side, on 16 cores each. Times are in ms.

| scenario | build | seed | verdict | most rooms | announcements apart | stall | a speaker's gap |
|---|---|---|---|---|---|---|---|
| cold | 7a828323 | 28960 | **invalid**: `capacity` 3, `hold` 3,191, `live` 114, `mix_complete` 745, `speaker_delay` 12,590 | 2,000 | 4,216 | 3,929 | 10,689 |
| | | 17727 | **invalid**: `hold` 1,637, `mix_complete` 67, `speaker_delay` 167 | 2,000 | 4,822 | 3,957 | 7,899 |
| | | 20820 | **invalid**: `hold` 3,389, `live` 561, `mix_complete` 305, `speaker_delay` 844 | 2,000 | 6,533 | 4,992 | 7,918 |
| | d4ab82c9 | 25870 | **invalid**: `capacity` 19, `hold` 4,139, `live` 2,408, `mix_complete` 1, `seat_order` 14, `speaker_delay` 1,014 | 2,000 | 7,378 | 5,994 | 9,780 |
| | | 21812 | **invalid**: `hold` 225, `speaker_delay` 8 | 2,000 | 5,048 | 3,083 | 5,635 |
| | | 8588 | **invalid**: `hold` 2,283, `live` 22, `mix_complete` 63, `speaker_delay` 1,303 | 2,000 | 5,409 | 4,490 | 8,859 |
| exposed | 7a828323 | 22626 | **failed**: `capacity` 174, `hold` 4,136, `live` 141, `mix_complete` 2, `seat_order` 954, `speaker_delay` 7,392 | 2,000 | 2,430 | 1,554 | 5,724 |
| | | 26436 | **failed**: `mix_complete` 1, `speaker_delay` 18 | 2,000 | 1,767 | 0 | 3,312 |
| | | 24818 | **failed**: `speaker_delay` 167 | 2,000 | 1,900 | 0 | 5,032 |
| | d4ab82c9 | 4984 | passed | 2,000 | 1,882 | 0 | 1,667 |
| | | 30495 | passed | 2,000 | 2,392 | 204 | 1,347 |
| | | 11603 | passed | 2,000 | 2,031 | 0 | 1,569 |
| overload | 7a828323 | 16153 | passed | 238 | 1,082 | 0 | 988 |
| | | 17543 | passed | 224 | 1,048 | 0 | 956 |
| | | 15705 | passed | 228 | 965 | 0 | 952 |
| | d4ab82c9 | 12298 | passed | 243 | 1,000 | 0 | 936 |
| | | 7213 | passed | 241 | 1,001 | 0 | 931 |
| | | 14170 | passed | 242 | 1,041 | 0 | 935 |
| squeeze | 7a828323 | 7053 | passed | 258 | 6,961 | 11,882 | 16,198 |
| | | 1967 | **failed**: `hold` 4 | 232 | 6,079 | 12,775 | 18,509 |
| | | 8357 | passed | 214 | 2,521 | 4,353 | 20,947 |
| | d4ab82c9 | 4923 | passed | 256 | 1,762 | 95 | 12,524 |
| | | 17628 | passed | 255 | 1,966 | 65 | 12,396 |
| | | 9315 | passed | 230 | 1,477 | 0 | 11,834 |

`cold` fills the machine, and its lab lagged 23 to 37 ms in all six runs. No run broke `saved`, `numbers`, `content`, `absent` or `kept`.
`seat_order` has clauses of time as well as of order, and we did not keep which of them broke.
