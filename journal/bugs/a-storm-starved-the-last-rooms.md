# After a mixer's death, the last of 2,000 rooms waited many seconds for their replay

**Found by** an independent comparison of `storm.yaml`. Players stalled for 17 and 29 s, against 0.6 and 3.7 s at 3298f5c.

**How it showed.** We read the nodes' counters once a second, on 32 cores.

- Before any fault, the relays wrote 125 to 172 MB/s of overdue packets to disk.
- After the death, about 2,500 of the 4,000 replays were done in 2 s. The rest came at 100 to 400 a second, and were not through after 16 s.
- Relays and mixers collected garbage 13 to 22 times in the takeover's first second.

**Cause.** A replay grows dearer while it waits, and after 4 s it comes from the relay's store as well. Four things made rooms wait.

| what | now |
|---|---|
| ee5810eb and 404aed55 set `GOGC` to 15 for relays and 40 for mixers, for steady load. In a takeover both heaps grow fast. | Both have Go's default. |
| One goroutine reads a trunk for all rooms, and it waited for the lock of each room that was being cut. | It leaves the packets with the lock, for its next holder. |
| A relay sent no replay while live packets kept 2 MB waiting in the trunk. | Each loop sends a batch at least every 200 ms. |
| Once the other rooms were 300 ms late, one that was catching up was never cut. | Such rooms get one part in four. |

We did not bisect, or measure each change alone. Only the first is newer than 3298f5c, as is the packet log's writing of overdue packets, which we left because it protects speech.

## Runs

This is `storm.yaml` up to 28 s, with only the mixer's death. The builds ran in turn, and the new one had the first three changes. Host wait is how long all cores waited for the host's, in a run of about 100 s.

| build | seed | host wait | breaches of `hold` | overdue packets 6 s before the death | last replays |
|---|---|---|---|---|---|
| before | 29166 | 40 s | 16,933 | 139 MB/s | after 16 s |
| before | 4001 | 2.7 s | 4,104 | 172 MB/s | after 16 s |
| before | 31097 | 0.8 s | 5,329 | 125 MB/s | after 16 s |
| after | 19678 | 5.3 s | 1,390 | 8 MB/s | 13 to 15 s |
| after | 7957 | 1.5 s | **passed** | 0 | 5 s |
| after | 8375 | 0.6 s | **passed** | 0 | 3 s |

The first run also broke `kept` 8 times, with a lab that [did not read late feeds](the-lab-did-not-read-late-feeds.md).

## Tried, and not kept: a trunk for each 200 rooms

Several goroutines would then read a takeover. With that and all four changes, the whole of `storm.yaml` ran in turn with 3298f5c, but the host had become busy.

| build | host wait | stall after the mixer's death |
|---|---|---|
| 3298f5c | 302, 94 and 12 s | 5.9, 2.0 and 2.4 s, and all three failed. The first stalled for 23 s at another time. |
| several trunks | 105 s | 4.5 s, with the replays done in 6 s |
| several trunks | 110 and 90 s | not known: we stopped both runs after 230 s, where the others took 156 to 175 |

Six more runs, with and without the extra trunks, waited 146 to 1,855 s for the host. Five collapsed, and one was stopped. So nothing shows a gain, and there is still one trunk.

**Still open.** The scenario and its lab use about 25 of 32 cores before the fault, so little is left for catching up when the host takes any.
The build that we kept has not run the whole scenario on a quiet host, and is not shown to be as good as 3298f5c.
In a last comparison of the mixer's death, the host wait was 124 to 284 s. 3298f5c stalled for 7.1 and 6.7 s. Its third run and all three of ours were stopped after 112 s, with no verdict.

**Cost.** By calculation, up to 1.75 times the heap for a relay and 1.45 times for a mixer. Just before the death, the relays used 7.1 to 7.2 cores against 7.0 to 12.7, and the mixers 3.8 to 3.9 against 3.7 to 5.0.

**Test.** `TestARoomThatIsBeingCutHoldsUpNoOtherRoomsReplay`, `TestAReplayGetsItsTurnOnATrunkThatLivePacketsKeepBusy` and `TestRoomsThatCatchUpGetAShareOfAMixerThatIsLate`. Only the scenario shows the first change.
