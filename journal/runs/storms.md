# Storms and starved deaths

These ran on virtual machines of 32 cores that ran nothing else, with a real disk. *Host wait* is how long all cores together waited for the host's. Times are in seconds.
[The bug's file](../bugs/a-storm-starved-the-last-rooms.md) explains the changes. In the storms we also read the nodes' counters every 2 s, which costs them a little.

## The whole of `storm.yaml`

The first six ran in turn on one machine. The last three ran on another, without 3298f5c. **None passed.**

| build | seed | host wait | valid | longest hold | broken |
|---|---|---|---|---|---|
| 3298f5c | 29570 | 61 | no | 51.4 | `capacity`, `hold`, `live`, `mix_complete`, `seat_order`; our list was cut short |
| 3298f5c | 28442 | 4.6 | yes | 1.9 | `capacity` 34, `hold` 16, `speaker_delay` 9 |
| 3298f5c | 5656 | 4.3 | yes | 2.0 | `capacity` 49, `hold` 130, `seat_order` 19, `speaker_delay` 3 |
| a358c6e7 | 15626 | 3.6 | no | 22.8 | `capacity` 36, `hold` 16,539, `live` 5,164, `seat_order` 27, `speaker_delay` 1,667 |
| a358c6e7 | 22881 | 3.4 | yes | 7.4 | `capacity` 15, `hold` 1,018, `live` 526, `seat_order` 28, `speaker_delay` 3 |
| a358c6e7 | 499 | 7.2 | yes | 12.8 | `capacity` 97, `hold` 9,682, `live` 2,332, `seat_order` 29, `speaker_delay` 161 |
| all three changes | 30063 | 4.5 | yes | **2.0** | `capacity` 4: answers of about 1.07 s at the ramp's end |
| all three changes | 29603 | 3.4 | yes | **2.4** | `hold` 2: bystanders, one for 0.3 s. `speaker_delay` 86, at the relay's death |
| all three changes | 20438 | 346 | no | 36.7 | **`kept` 15**, `capacity`, `hold`, `live`, `mix_complete`, `seat_order`; our list was cut short |

`kept` held in the other five runs whose lab checks it. That lab [could report a growing feed as lost](../bugs/the-lab-gave-up-on-growing-feeds.md).

## Its first 68 s

These were stopped some 12 s after the mixer's death, so they have no verdict, and we did not note their random seeds. The figure is the mean lag of the parts that were cut in the worst 2 s.

| build | host wait | lag before the death | after it | at the stop |
|---|---|---|---|---|
| unchanged | 140; 8.0 | 4.4; 0.5 | 6.1; 1.4 | 5.6; 1.0 |
| several trunks | 17; 18 | 1.2; 0.6 | 8.8; 2.2 | 8.8; 0.1 |
| and outcomes wait for no cutter | 31; 26 | 2.2; 1.0 | 8.5; 3.2 | 8.5; 2.1 |
| and at most ten cutters (not kept) | 17; 17 | 3.6; 3.3 | 10.8; 10.5 | 10.8; 10.5 |
| several trunks, and no waits for locks | 24; 2.0 | 1.1; 0.2 | 6.0; 8.3 | 6.0; 8.3 |
| those, and 12 loops to a relay (not kept) | 2.6; 1.3 | 0.2; 0.2 | 1.4; 1.4 | 0.1; 0.1 |
| those, and mixers at nice -5 | 3.8; 1.3 | 0.1; 0.1 | 1.1; 0.9 | 0.1; 0.1 |

## On a busy host

These have the whole load and ramp, the deaths at 10 and 26 s, and end at 36 s. Each pack and each poll of an edge was timed. "New" lets [rooms that name a node open side by side](../bugs/openings-that-named-a-node-raced.md). **All six were invalid.**

| build | setting | seed | host wait | the lab's lag, ms | hold at the mixer's death | `capacity` broken | `speaker_delay` broken |
|---|---|---|---|---|---|---|---|
| old | none | 957 | 45 | 87 | 6.1 | 324 | 47,337 |
| new | none | 457 | 10 | 25 | 4.6 | 0 | 4,651 |
| old | control, stores and edges at nice -5 | 27285 | 119 | 141 | 5.8 | 39 | 49,129 |
| new | the same | 8286 | 281 | 306 | 8.7 | 104 | 49,967 |
| old | and 10 loops to a relay | 28120 | 195 | 86 | 4.3 | 0 | 44,413 |
| new | the same | 18748 | 106 | 48 | 5.8 | 125 | 47,148 |

Seed 28120 also **broke `kept` once.** Our list was cut short before that line.

In the calmest run, 457, a pack was saved in 70 ms and committed in 60 before the death. Three seconds after it, those took up to 1,090 and 900 ms, bystanders' parts were cut up to 0.9 s late, and they then waited up to 2.7 s for a pack. Two or three cores were idle.
So bystanders are held by every step that they share with the displaced rooms, and by no single one. Giving the other roles the mixers' priority showed no gain, though the host's noise would hide one. Ten loops were too few: half or more of the video was late.

## The whole storm again

These have [one call to a slow ledger](../bugs/starved-control-nodes-hold-the-feeds.md#one-call-for-each-announcement), and the same timing of packs. The last two also [spread a relay's rooms over more loops](../bugs/a-failover-overloaded-a-relays-first-loops.md). **None passed.** `kept` held in all.

| seed | host wait | valid | hold at the mixer's death | at the relay's | openings at p99, ms | broken |
|---|---|---|---|---|---|---|
| 16340 | 28 | just | 3.2 | 0.8 | 707 | `hold` 487, `mix_complete` 262, `seat_order` 45, `speaker_delay` 4,167 |
| 3595 | 19 | just | 2.7 | 1.2 | 492 | `hold` 580, `mix_complete` 1, `seat_order` 11, `speaker_delay` 1,821 |
| 676 | 13 | no | 5.7 | 7.2 | 762 | It collapsed at the mixer's death, and **broke `absent` 14 times.** We have no record of which clause. |
| 15418 | 12 | just | 3.7 | 0.1 | 1,010 | `capacity` 24, `hold` 162, `live` 1, `seat_order` 128, `speaker_delay` 1 |

## 0dc617b3 against 1e0847dc

The builds took turns, each with its own lab and nothing else timed. We had no time for the new build's third run. **None passed, and these runs show no gain.** In its one valid run, the new build broke `speaker_delay` and `seat_order` more often than the old in its two.

| build | seed | host wait | valid | hold at the mixer's death | at the relay's | longest | broken |
|---|---|---|---|---|---|---|---|
| 0dc617b3 | 24648 | 291 | no | 7.1 | 9.0 | 39.6 | **`absent` 1, `kept` 2**, `capacity` 362, `hold` 68,112, `live` 5,499, `mix_complete` 16,222, `seat_order` 5,646, `speaker_delay` 52,037 |
| 1e0847dc | 11347 | 13 | just | 5.2 | 0.0 | 5.2 | `capacity` 15, `hold` 2,072, `live` 520, `seat_order` 275, `speaker_delay` 2,386 |
| 0dc617b3 | 6421 | 2.9 | yes | 2.0 | 0 | 2.0 | `capacity` 10, `hold` 1, `speaker_delay` 90 |
| 1e0847dc | 23162 | 54 | no | 6.0 | 0.4 | 6.8 | `capacity` 69, `hold` 2,796, `live` 1,296, `seat_order` 255, `speaker_delay` 9,629 |
| 0dc617b3 | 23874 | 7.5 | just | 5.9 | 0.8 | 7.4 | `capacity` 33, `hold` 7,443, `live` 3,797, `seat_order` 38, `speaker_delay` 549 |

Only seed 24648 broke clauses that are never excused:

- `absent`, once: "no saved track holds a frame that was captured after a kick or under a mute". At 54.3 s in bystanders-40, "that of speaker 4 has video frames 425 to 425, and frame 425 was the first after their mute".
- `kept`, twice: "every frame on air that another speaker received is in the feed or its speaker's saved track". In displaced-804, "audio frames 563 to 563 of speaker 1, captured from 10.887s to 10.887s and sent to [relay-0], are in neither".

We traced neither. No run of the new build met so busy a host, so these runs do not show that it is free of them.

## 8443550d against e6d77022

8443550d has the relay's one queue and the quarantine, and nothing yet against lateness. The runs alternate on a virtual EPYC of 32 cores, each build with its own lab. None passed.

| run | build | valid | most steal in a second | lab's lag at p99, ms | gap between announcements, s | longest stall, s | speakers' gap, s | relays' cores | mixers' MB |
|---|---|---|---|---|---|---|---|---|---|
| 1 | e6d77022 | no | 31% | 83 | 37.8 | 35.8 | 42.8 | 9.96 | 11,999 |
| 2 | 8443550d | yes | 2% | 20 | 5.3 | 3.5 | 3.7 | 7.70 | 3,819 |
| 3 | e6d77022 | yes | 1% | 15 | 4.4 | 2.5 | 3.2 | 7.64 | 3,088 |
| 4 | 8443550d | no | 4% | 46 | 7.2 | 5.4 | 9.3 | 8.21 | 4,239 |
| 5 | e6d77022 | no | 4% | 31 | 4.6 | 2.4 | 5.1 | 8.01 | 3,147 |
| 6 | 8443550d | no | 35% | 445 | 49.1 | 60.2 | 62.2 | 7.17 | 11,830 |

So the quarantine made the storm worse: by a second of stall in the one valid run of each, and by a quarter of the mixers' memory. A calm run takes 26 of the 32 cores, of which the lab has 9.
Three moments break promises: the ramp's end, the mixer's death, and the relay's death, at which the bystanders lose video. Run 1 saved two frames of audio from after a kick.
Runs 2 and 6 broke the clause of `kept` on the edges of a time on air, by 1 and 7,758 runs of frames that were sent to an overloaded relay.

## eb59752d against 8443550d

eb59752d has [late commits that cause no copy](../late-commits.md), [the replay's share](../replay-share.md), [one deadline](../one-deadline.md) and [hints at the edges](../late-rooms-at-the-edge.md).
The runs alternate on a quiet machine of 32 cores. The new build also wrote a trace of each part's steps, which costs it a little. **These runs show no gain in the gap.**

| build | seed | valid | at the mixer's death: gap, stall, speakers' gap | at the relay's | broken |
|---|---|---|---|---|---|
| 8443550d | not noted | | It had no verdict after 250 s, and we stopped it. | | |
| eb59752d | 26472 | yes | 4.5, 2.5, 1.1 | 3.0, 0.7, 1.4 | `hold` 111, `capacity` 16, `seat_order` 13 |
| 8443550d | 28130 | yes | 4.4, 2.2, 0.9 | 2.5, 0.1, 1.7 | `hold` 10 |
| eb59752d | 753 | yes | 3.6, 1.6, 1.0 | 2.3, 0.3, 2.1 | `hold` 5 |
| 8443550d | 2188 | yes | 4.2, 2.0, 1.5 | 2.2, 0.0, 1.5 | none: **it passed** |
| eb59752d | 28134 | yes | 4.4, 2.1, 1.0 | 2.2, 0.1, 1.7 | `speaker_delay` 2 |

The old build's bystanders stalled at the mixer's death. In the new build their announcements were then at most 1.5 s apart. Its examples of `hold` and `speaker_delay` are all bystanders at the *relay's* death, and the others are from the ramp's end.

This is the takeover of seed 753, in milliseconds after the death. The other two runs had the same shape, and their last replays came at 2,781 and 3,773.

| | first room | median | 90% | last |
|---|---|---|---|---|
| planned | 489 | 495 | 501 | 502 |
| placement heard | 554 | 667 | 766 | 789 |
| claimed | 615 | 782 | 938 | 1,051 |
| subscribed | 633 | 804 | 976 | 1,079 |
| **replayed** | 664 | 1,082 | **1,842** | **2,898** |
| cut | 667 | 1,258 | 2,031 | 2,969 |
| packed | 678 | 1,402 | 2,054 | 2,985 |
| saved | 695 | 1,441 | 2,301 | 3,148 |
| committed | 782 | 1,480 | 2,563 | 3,327 |
| announced | 768 | 1,518 | 2,617 | 3,391 |

An announcement can be noted before its commit, since the mixer notes that only when it has the answer.

So the median room is in time, and the tail is the replay. The mixers took 6 to 7 cores for at least 3 s, where they need 4, and allocated about 2 GB in that time. With the lab's 9 cores, the machine was then about nine tenths full.

We did not find out whether the relays' loops or the mixers' trunk readers hold those replays up. Two later changes may help, and were not in these runs: a half-idle loop no longer counts as late, and a late room no longer copies its backlog.
Two more ideas are unmeasured. One is huge pages for a mixer's heap. The other is to cut no second part of a late room while other rooms still await their replay, since the cutters compete with the readers for the same cores.

## 46c1c4ac against e6d77022

46c1c4ac has all the changes against lateness, the relays' short steps among them. The runs alternate on a virtual EPYC of 32 cores, on fresh seeds, each build with its own lab. **None passed.**

| seed | build | valid | lab's lag at p99, ms | gap between announcements, s | longest stall, s | speakers' gap, s | relays' cores | mixers' MB | broken |
|---|---|---|---|---|---|---|---|---|---|
| 9101 | e6d77022 | no | 81 | 34.0 | 31.8 | 27.5 | 10.38 | 16,106 | It collapsed at the mixer's death, and broke `absent` too. |
| 9101 | 46c1c4ac | yes | 20 | 3.7 | 1.7 | 1.7 | 7.76 | 3,753 | `capacity` and `seat_order`, first at the ramp's end |
| 9102 | e6d77022 | yes | 17 | 3.8 | 1.5 | 3.0 | 7.71 | 3,028 | `hold` at the mixer's death, and `speaker_delay` at the relay's |
| 9102 | 46c1c4ac | no | 21 | 3.8 | 1.7 | 1.4 | 7.82 | 3,811 | `hold`: three stalls, first a bystander's at the mixer's death |
| 9103 | e6d77022 | yes | 20 | 5.7 | 3.7 | 2.6 | 7.82 | 3,220 | `capacity`, `hold` beyond 3 s, and `speaker_delay` |
| 9103 | 46c1c4ac | yes | 19 | 3.9 | 1.6 | 1.3 | 7.83 | 3,827 | `capacity`, `hold` and `seat_order`, first at the ramp's end |

The new build is steadier, halves the speakers' gap, and broke `speaker_delay` in no run. Its best run stalls viewers no less than the old build's best, and the aim of 2 s between announcements is far off.
No role takes less CPU. Mixers take a fifth more memory than at e6d77022, and the lab twice as much. In both valid runs the first example of each breach is within 2 s of the ramp's end, when the machine is fullest.

## Where a takeover's time goes now

These are storms of 740 thin rooms and 60 bystanders, on eight cores that were 85% busy before the death. One mixer took all the rooms over. Each line is one run. The times are those of the last room, in milliseconds after the mixer heard of the first.
All have huge pages for the mixer and [its smaller lists](../mixer-cpu.md#halfway-to-the-fixed-work). *Paced* means that no late room got a further part within 450 ms while others awaited their replay or, in the last line, their first commit.

| build | claimed | replayed | cut | committed | on time | gap between announcements | stall |
|---|---|---|---|---|---|---|---|
| heads in the ledger, parts in the order of their replays | 514 | 785 | 1,187 | 1,484 | 2,823 | 3,013 | 1,027 |
| the same, paced | 278 | 451 | 824 | 1,122 | 1,668 | 2,284 | 103 |
| the commit log, and [parts by when they were due](../one-deadline.md#a-nearly-full-mixer) | 295 | 401 | 831 | 924 | 1,601 | 2,140 | 0 |
| the same, paced | 550 | 647 | 797 | 948 | 2,197 | 1,952 | 0 |

- **The replay is no longer the tail.** The last came 100 to 270 ms after the last claim. So we cannot say what held it up at full size before. A mixer then allocated 1 MB for each room, in small pages. It now allocates 0.75 MB in those 3 s, and page faults take 2% of its takeover.
- **The tail is the cutting,** of which 64% is fixed work: each camera from its last keyframe, and the time that was missed.
- **Pacing showed no gain, and is left out.** The first two runs differ as much in their claims, which come before any cut. In the last, the rooms were on time 0.6 s later.

The host stole up to 16% of the cores in a second. All four runs broke `capacity` or `seat_order` before the death. They had one control node, and we did not trace that.

## 1bddd701 against e6d77022

1bddd701 has the commit log, the cheaper mixer and its new order, and the cheaper relays, edges and control. The runs of the whole `storm.yaml` alternate on a virtual EPYC of 32 cores, on fresh seeds, each build with its own lab.
**The new build passed all three, and the old none.** The gaps and stalls are those at the mixer's death, in seconds.

| seed | build | host wait | valid | lab's lag at p99, ms | gap between announcements | longest stall | speakers' gap: at the mixer's death, the relay's | broken |
|---|---|---|---|---|---|---|---|---|
| 6561 | e6d77022 | 16.7 | no | 63 | 25.5 | 6.1, and 33.6 in the whole run | 17.7, 2.7 | It collapsed at the mixer's death, and broke `absent` once. |
| 6561 | 1bddd701 | 3.3 | yes | 10 | 2.37 | 0.28 | 0.8, 1.5 | none |
| 6562 | e6d77022 | 3.9 | yes | 17 | 6.07 | 3.80 | 1.4, 2.9 | `hold`, `capacity` |
| 6562 | 1bddd701 | 3.9 | yes | 10 | 2.50 | 0.30 | 0.8, 1.9 | none |
| 6563 | e6d77022 | 6.4 | yes | 20 | 6.05 | 3.93 | 1.3, 3.4 | `hold`, `capacity`, `live`, `seat_order` |
| 6563 | 1bddd701 | 3.1 | yes | 10 | 2.86 | 0.70 | 0.8, 1.3 | none |

| cores, in the valid runs | relays | mixers | control | edges | stores | the lab |
|---|---|---|---|---|---|---|
| e6d77022 | 7.72, 7.78 | 4.24, 4.26 | 2.40, 2.42 | 1.99, 2.00 | 0.95, 0.96 | 8.74, 8.86 |
| 1bddd701 | 7.02 to 7.16 | 3.60 to 3.65 | 1.61 to 1.63 | 1.25 to 1.29 | 0.59 to 0.64 | 9.04 to 9.22 |

**The aim of 2 s between announcements and no stall is missed,** by 0.4 to 0.9 s. At the relay's death the gap was 1.8 s, and nobody stalled.
These runs were not traced, so they do not say which change gave what, nor whether the cutting is the tail at this size too. We did not note their memory.

## Where the time goes at full size

These ran on a virtual EPYC of 32 cores, with the nodes' disks in memory. The builds also noted each step of each room, and all but the first run were stopped 5 s after the mixer's death, so they have no verdict.
Times are in milliseconds after control's verdict, which came 0.3 to 0.4 s after the process had gone. Each cell has the median room, 90% and the last.

| | the limit | 66d3c436, seed 31003 | with a resident heap, seed 31002 | [with headroom](../mixer-headroom.md), seed 31024 |
|---|---|---|---|---|
| placed | 80 | 105, 144, 218 | 77, 134, 173 | 141, 247, 252 |
| claimed | 170 | 385, 456, 498 | 245, 348, 388 | 366, 567, 568 |
| replay sent | | 443, 619, 722 | 274, 382, 454 | |
| replay delivered | 200 | 683, 1,072, **1,404** | 369, 487, 709 | 448, 717, 825 |
| cut | 480 | 758, 1,099, 1,410 | 389, 564, 719 | 470, 757, 887 |
| packed | | 800, 1,223, 1,486 | 404, 647, 743 | |
| saved | | 880, 1,364, 1,520 | 458, 709, 810 | |
| committed | 530 | 1,053, 1,464, 1,545 | 574, 751, 858 | 761, 947, 1,108 |
| announced | 570 | 1,467, 1,790, 2,278 | 761, 877, 1,055 | 943, 1,123, 1,286 |
| between announcements | 1,500 | 2,024, 2,419, 2,838 | 1,314, 1,572, 1,842 | 1,558, 1,880, 2,205 |

The limit is for the last room, and is calculated. It allows a placement and a claim about as long as the quickest rooms took, and then has 2,000 first parts of 1.4 ms on the ten cores that the other processes leave. The last announcement before the death is up to 0.9 s before the verdict.

| cores, from 0.5 to 1 s | mixers (in the kernel) | relays | control | edges | stores | the lab | idle | stolen |
|---|---|---|---|---|---|---|---|---|
| 31003 | 9.2 (3.2) | 8.1 | 1.0 | 0.9 | 0.4 | 7.7 | 2.1 | 3.1 |
| 31002 | 5.6 (0.0) | 8.5 | 1.2 | 2.4 | 0.9 | 9.0 | 4.5 | 1.0 |
| 31024 | 7.3 (0.1) | 8.3 | 1.9 | 1.3 | 0.9 | 8.0 | 2.7 | 1.4 |

**The largest gap was between a replay's sending and its delivery,** and its cause was the mixers' fresh memory. The relays and the cutters' queue were not the tail.

These are all the traced runs. The host's steal moves the gap more than any change does, so only runs with like steal compare. The stolen cores are those from 0.5 to 1 s.

| build | seed | stolen cores | replay sent to delivered: median, 90% | committed to announced: median | longest gap |
|---|---|---|---|---|---|
| 66d3c436, the whole scenario, with a profile | 31001 | 2.7 | 238, 535 | 180 | 2,903 |
| 66d3c436 | 31003 | 3.1 | 208, 455 | 359 | 2,838 |
| | 31012 | 5.3 | 324, 1,326 | 536 | over 4,224 |
| | 31014 | 6.2 | 194, 650 | 243 | 3,254 |
| a resident heap of 1.6 GB | 31002 | 1.0 | 56, 173 | 132 | 1,842 |
| that, and each planner writes its share at once | 31004 | 12.6 | 343, 806 | 333 | over 4,714 |
| both, and at most five cutters | 31005 | 9.3 | 567, 1,075 | 117 | 4,746 |
| both, and no second part within 450 ms while any room awaits its first | 31006 | 6.9 | 139, 368 | 492 | 3,476 |
| headroom | 31024 | 1.4 | 86, 186 | 134 | 2,205 |
| | 31013 | 2.4 | 66, 319 | 156 | 2,649 |
| | 31011 | 3.5 | 86, 254 | 476 | 3,392 |
| with a profile | 31015 | 4.4 | 92, 297 | 636 | 4,694 |
| | 31022 | 8.6 | 472, 1,129 | 560 | over 5,111 |
| headroom, with control, stores and edges at nice -5 | 31025 | 1.8 | 68, 173 | 76 | 2,123 |
| | 31023 | 4.6 | 326, 704 | 73 | 2,722 |
| | 31021 | 6.0 | 110, 545 | 106 | 3,181 |

Seed 31001 was invalid, and broke no clause that is never excused. It broke `capacity`, `seat_order`, `live`, `hold` and `speaker_delay` from the ramp's end on, when the host stole up to 39%.

Only the headroom was kept.

- **Writing a planner's share at once** showed no gain. Each of its transactions took as long as the seven had taken in turn.
- **Five cutters** could not carry 2,000 rooms under that steal. The mixer was 7 s behind before it died.
- **Holding second parts back** saved a third of the cuts before the last first part, but so did the resident heap alone.
- **The mixers' priority for the other roles** shortened the way from commit to announcement in all three runs, and seems to be worth 0.5 s on a busy host. We had no time to test what a flood of requests then does to a mixer on the same cores.

### Headroom against 66d3c436

The whole of `storm.yaml` ran on another such machine, with the builds in turn and no trace. The gaps and stalls are in milliseconds.

| seed | build | verdict | most steal | the mixer's death: gap, stall | the relay's | servers' cores | mixers' MB | datagrams shed |
|---|---|---|---|---|---|---|---|---|
| 79104 to 79106 | 66d3c436 | all three passed | | 2,436, 279; 2,522, 393; 2,111, 0 | 1,836, 0; 2,117, 24; 1,927, 0 | 14.03 to 14.16 | | 0, 181, 0 |
| 79107 | 66d3c436 | invalid | 19% | 3,910, 1,300 | 2,556, 0 | 15.92 | 3,600 | 26,816 |
| 79107 | headroom | invalid | 26% | 3,115, 1,223 | 2,042, 0 | 15.00 | 4,537 | 3,215 |
| 79108 | 66d3c436 | passed | 0% | 2,686, 470 | 1,842, 0 | 14.16 | 3,224 | 0 |
| 79108 | headroom | passed | 0% | **1,872, 0** | 1,854, 0 | 13.66 | 4,521 | 163 |
| 79109 | 66d3c436 | passed | 0% | 2,550, 382 | 1,926, 0 | 13.91 | 3,321 | 0 |
| 79109 | headroom | passed | 0% | **2,069, 0** | 1,813, 0 | 13.85 | 4,526 | 0 |

So on a quiet host no player stalls any more, for 1.25 GB more in the mixers. **Three valid passes of three are not shown,** and one of the two shed some video.
**Both invalid runs broke `kept`,** 2 times with 66d3c436 and 105 times with headroom. The examples are video, and the relays had [shed some](../bugs/shed-video-is-in-no-track.md) in both runs. We did not trace them.

One more whole run with headroom, seed 31031, met a host that stole 4 to 15 cores from the start. It fell behind in the ramp, and was invalid. Announcements were up to 39 s apart, and the relays shed 190,000 datagrams.
**It broke `kept` 7 times.** The five examples are video that was sent to a shedding relay a second after the other's death. `saved`, `numbers`, `content` and `absent` held.

### What stands in the way

The machine is full. A takeover needs about ten cores for a second, and the lab and the relays leave about as many. With three or more stolen, control, the stores and the edges wait for a core at each step:
a timer of 20 ms came 6 to 9 ms late at 90% in a calm run, and 12 to 23 ms late with three cores stolen. A claim is six to eight such exchanges in a row, and an announcement at least three.
An edge's read of the ledger then takes 45 to 170 ms at the median, though control uses under three cores. Their profiles show no costly function. So the next gain is in fewer exchanges, or in those roles' priority.

## Deaths beside starved survivors

200 thin rooms of six are on one of two relays and one of two mixers, each of one core. The other two lose 80% of their cores from 3 to 48 s. The rooms' mixer dies at 5 s, and their relay at 30 s.

All ten runs were valid, and **none broke a clause that is never excused.** All broke `hold` and `live`.

| cores for each run | seeds | longest hold | longest stall | also broken |
|---|---|---|---|---|
| 8 | 5237, 19638, 14499, 5199 | 19.6, 19.2, 19.6, 28.2 | 15.4, 8.5, 14.4, 28.2 | `speaker_delay`, but for 19638 |
| 10 | 6143, 2429, 6795, 19419, 10050, 23444 | 19.2 to 19.6 | 1.9 to 2.1 | |

We later took the two survivors apart, in one smaller run each on four cores, with admission off.

| starved | rooms | longest hold | longest stall | announcements apart | furthest behind |
|---|---|---|---|---|---|
| the mixer, to 0.10 of the 0.14 cores that it needs | 80 | 1.7 | 1.7 | 3.8 | 26.6 |
| the relay, to 0.07 of 0.20 | 70 | 18.2 | 1.0 | 1.8 | 5.0 |

So the hold of 19 s is the time from the relay's death to the starving's end, in which the only relay left [sheds video](../falling-behind.md) to keep the sound. The feed goes on. The stalls of up to 28 s on eight cores did not recur, and are not traced.
The starved mixer spent 83% of its time in cutting, and was live again about 10 s after the starving.

## Starved control

`sluggish.yaml` passed with seed 31605, but with announcements 12.6 s apart. `TestStarvedControlNodesAnnounceEvery3s` had 9.6, 4.4 and 5.1 s.

Nine runs of a copy with 80 rooms on four cores of a shared machine were all invalid: we had left one core for the lab and all other roles, and the lab lagged by 0.2 to 1.9 s. Six of them broke `content`, with speakers mixed out of step, and three broke `absent`, with speakers stopped late. `kept` held in all.
