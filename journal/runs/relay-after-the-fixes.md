# The main job, and relays side by side, after the fixes of 66d3c436

These go with [the table](../where-the-time-goes.md#66d3c436-and-8ceb9bea-after-the-fixes-to-the-gate-the-nonces-and-shedding). They ran one at a time on a virtual EPYC of 32 cores, with the lab of 66d3c436.
*Steal* is the most of a server's cores that the host took in one second. The nodes' folders were in memory, except in the first two runs.

## Whole scenarios

| build | scenario, rooms | seed | steal | first room refused, most rooms | verdict |
|---|---|---|---|---|---|
| 66d3c436 | main, 400, on the disk | 7901 | 40% | none | **Failed.** The ledger stood still for 15 s while the cores waited for the disk. The run's 11 GB then reached the stores' reserve, so the restarted cell admitted no room, and the lab read nothing back. That broke `saved` and `kept`, which the run therefore does not judge. |
| 66d3c436 | stock, 320, on the disk, admission off | 7902 | | | The ledger stood still again. We stopped it during the restart, and used only its profile. |
| 66d3c436 | main, 400 | 7903 | 20% | none | passed |
| 66d3c436 | main, 650 | 7904 | 8% | 456, 531 | **Failed** by its refusals alone. |
| 66d3c436 | stock, 400 | 7911 | 79% | 234, 235 | **Invalid.** It broke `capacity`, `speaker_delay`, `seat_order`, `mix_complete`, `live` and `hold`. |
| e938e0c7 | stock, 400 | 7914 | 45% | 226, 269 | **Invalid.** It broke only `capacity`. |
| 8ceb9bea | main, 400 | 7915 | 5% | none | passed |
| 8ceb9bea | main, 650 | 7916 | 36% | 437, 465 | **Invalid.** It broke only the clause on refusals. |
| 8ceb9bea | stock, 400 | 7917 | 15% | 268, 306 | **Failed** by its refusals alone. |
| 8ceb9bea | main, 650 | 7918 | 7% | 454, 519 | **Failed** by its refusals alone. |

## Two builds in one cell

These have the rooms of `main.yaml` or `stock.yaml`, a ramp of 15 s and 30 s more, 300 viewers, no faults, and **admission off.** *Draft* is e938e0c7 with one more change, which was not kept. All failed.

| relays | rooms | seed | steal | the second build's CPU for each packet | what broke |
|---|---|---|---|---|---|
| 66d3c436, draft | main, 560 | 7907 | 34% | 0.996 | `absent`, 3 times |
| 66d3c436, draft | stock, 340 | 7908 | 45% | 0.957 | `absent`, 3 times, and `speaker_delay` |
| 66d3c436, draft | main, 480 | 7909 | 26% | 0.967 | `absent`, 3 times |
| 66d3c436, draft | stock, 300 | 7910 | 24% | 0.987 | `absent`, once |
| 66d3c436, e938e0c7 | stock, 300 | 7913 | 40% | 1.008 | `absent`, once |
| 66d3c436, e938e0c7 | main, 480 | 7912 | 51% | of no use | **It collapsed,** and the lab lagged 303 ms. `kept` broke 3,952 times, `absent` 8 times, and most other promises too. |
| 66d3c436 with a log line | main, 500 | 7909 | 66% | | **It collapsed,** and the lab lagged 113 ms. `kept` broke 204 times, `absent` twice, and most other promises too. |
| 8443550d, 66d3c436 | main, 560 | 7905 | 46% | 0.960 | `kept`, twice, and five other promises |
| 8443550d, 66d3c436 | stock, 340 | 7906 | 48% | 0.972 | `absent`, twice, `seat_order` and `speaker_delay` |

- **`absent`** broke in its clause on how far the quarantine may reach into a mute. [One cause is traced, and open](../bugs/a-first-packet-in-a-mute-is-quarantined.md). We did not trace the breaches of the other runs, one of which had video.
- **`kept` broke only in runs whose relays had the kernel drop video.** In seed 7905 both breaches were video at the one relay of 66d3c436 that had done so. That is [a stated limit](../bugs/shed-video-is-in-no-track.md).
- **Seed 7912 also lost speech,** three times. The two that the report shows were 80 and 20 ms, just after the judged time, at the one relay whose [socket had overflowed](../bugs/an-overloaded-relay-lost-speech.md).
- In that run a control node also logged a recovered panic of its HTTP library, on a reply to a client that had gone. The node kept running.
