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

**After that attempt.** The scenario and its lab use about 25 of 32 cores before the fault, so little is left for catching up when the host takes any.
In a last comparison of the mixer's death, the host wait was 124 to 284 s. 3298f5c stalled for 7.1 and 6.7 s. Its third run and all three of ours were stopped after 112 s, with no verdict.

**Cost.** By calculation, up to 1.75 times the heap for a relay and 1.45 times for a mixer. Just before the death, the relays used 7.1 to 7.2 cores against 7.0 to 12.7, and the mixers 3.8 to 3.9 against 3.7 to 5.0.

**Test.** `TestARoomThatIsBeingCutHoldsUpNoOtherRoomsReplay`, `TestAReplayGetsItsTurnOnATrunkThatLivePacketsKeepBusy` and `TestRoomsThatCatchUpGetAShareOfAMixerThatIsLate`. Only the scenario shows the first change.

## The second attempt

On a quiet host that build still held viewers for 7.4 and 12.8 s, against 1.9 and 2.0 at 3298f5c. [These are the runs](../runs/storms.md). We timed each phase of the mixer's round and read the trunks' TCP counters. We did not bisect.

**Cause.** Relays and the lab run at nice -10, so each of a mixer's threads got about a quarter of a core, while four cores were idle. All that one thread does for every room then fell behind.
Once commits were 1.6 s late, both relays wrote all media to disk, at 150 MB/s, and the machine was fuller still. 3298f5c had no such step, and smaller replays.

| what we saw | now | alone |
|---|---|---|
| The trunk was held up by its reader for 17 and 57% of its busy time. | A further trunk for each 250 subscriptions | The first trunk is held up for at most 0.3%. One run of two still collapsed. |
| The round ran 5 to 15 times a second, not 40. It waited for rooms that were being cut and, like every cutter, for the publisher's lock. It also judged each waiting room anew. | It postpones such a room's news, calls to the publisher go through an outbox, and a part is cleared once. | With the trunks, the ramp's end was calmer, but both runs collapsed at the death. |
| Mixers ran behind the relays, and level with everything else. | They take nice -5. Codecs stay at 5. | Not tried alone. With the other two, all four runs on a quiet host were on time again within about 6 s. |

So the priority decided it, and it is not shown that the second change is needed. We had expected the trunks to suffice, and fewer cutters to help, which was the worst of all. Twelve loops to a relay, in place of 32, did nearly as well as the priority, but would cap a relay that has a machine to itself.

**Result.** Two valid runs held viewers for 2.0 and 2.4 s. Neither passed, as 3298f5c did not: openings took just over 1 s in one, and in the other two bystanders stalled and video was late at the relay's death.
That late video, 86 breaches against 3 to 9, may be the priority's doing. [A like favour](../one-machine.md#what-we-tried) was once given up for it.

**Still open.** When the host took up to a fifth of the cores, the third run collapsed, and live mixers were marked down five times. It was invalid, and **broke `kept` 15 times**. Its examples are from the last 5 s before the lab killed every node, when feeds were up to 44 s behind.
That run went on for about 160 s after the load, and the lab reads back for at most 150 s, so it probably stopped before it was through. We have no record of it, and a loss is not ruled out. [That fault of the lab](the-lab-gave-up-on-growing-feeds.md) has since been reproduced and mended.

**Cost.** On shared cores, control, stores and edges now yield to mixers. A mixer's report of how long its saves take is 25 ms older. Mixers used about 4 cores before and after.

**Test.** `TestAThousandRoomsGetTheirReplaysAsSoonAsAFewHundred`, `TestARoomWhoseCutterHasLostItsCoreHoldsUpNoOtherRoomsCommits`, `TestCallsToASlowPublisherHoldNobodyUpAndKeepTheirOrder` and `TestEveryThreadGetsTheNiceValue`. Only the scenario shows what the priority gains.

**Role.** Mixer.
