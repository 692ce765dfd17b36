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
