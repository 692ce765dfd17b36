# What the stricter lab found

These runs had [the clauses on the quarantine](../judging-the-quarantine.md), on six cores of a machine that was busy with other work. They kept their raw records, and each breach of a clause that is never excused was read frame by frame.

## The relay's first queue

| run | breaches that are never excused |
|---|---|
| `small-steady`, `-backstage`, `-stalls` and `-regions` | none |
| `stalls.yaml`, seeds 601 to 607 | 7, 2, 0, 1, 2, 9 and 0 |
| 50 rooms with 48 changes a minute each, and no fault | 5 |
| `tunnels.yaml`, seeds 26 and 27 | 17, and at least 3 |

| what was seen | cause |
|---|---|
| One picture at about one revocation in 100 was saved nowhere. | Its packets had different verdicts, and so lay in two files. The quarantine's reader now joins them. |
| On good links, the quarantine had frames from up to 24 s after a mute. | An ended room falls silent, so a muted speaker moves to the standby. Their first packets there have no bounds, and the end let those out before a round trip had dated them. Fixed. |
| Video was only in the quarantine, for 1.7 s. | The relay was cut off through a whole unmute of video, and took no sure edges from the ledger's dates. Fixed. |
| 3.7 s of a backlog died with a standby, 1.0 to 1.4 s after they came. | The queue waited for 1 to 2 s of silence, though the speaker was already heard at the primary. It now logs a proved backlog sooner. |
| 6 s of a backlog were lost at the room's end. | It was still draining, and so still waited, when the lab killed every node. An earlier run had lost the same length in the same place. |

## `stalls.yaml` on fresh seeds

| seeds | build | result |
|---|---|---|
| 701 to 710 | 568b2471 | All were invalid, as the lab lagged 150 to 850 ms. Four had frames only in the quarantine, and two broke `content`. Four broke the bound on good links, which now excuses the lab's own lag. |
| 801 to 810 | bc411b58 | Four broke `kept`, with frames only in the quarantine. One was invalid, and one broke `mix_complete`. |
| 801 to 804, 806 | a first mend, not kept | One broke `kept`, two `mix_complete` and one `speaker_delay`. |
| 901 to 910 | 11d5564e's mend | Seven passed and one was invalid. Seeds 905 and 907 broke `kept`, with 1.9 and 1.7 s only in the quarantine. Nothing was lost or leaked. |

The main cause at bc411b58: once the speaker was heard at the other relay, a backlog left with upper bounds that were still 1.4 s late. `datedAtTheMove` mends that. Its test is of the queue alone, since three tries at a test of a whole cell passed without the mend. We did not trace the breaches of `mix_complete`.

## What stays

The goal of ten clean seeds is missed. In both breaches a stock client's backlog came in the last second before its room's end, so nothing later dated it. A test in `internal/relay` shows the kind, with 0.3 s only in the quarantine and the rest 4.1 s late.

In several seeds, stretches of a track lay 0.35 to 2.2 s late. In seed 908 one lay 8.5 s late, as its relay was cut off while it drained. The lab's speakers name no `client`, and we did not try whether naming one helps.

## Tunnels

e6d77022 had 5 breaches at 80 rooms and 11 at 110. Those that we read were the checker's fault, which awaited silent speakers whose video was muted. Audio after a stall was choppy in 13 of 283 flows, and in none of 240 after its fix. One run was invalid.

At 11d5564e, seeds 27 and 28 passed. Seed 26 broke `absent` once: a good link's quarantine had two frames of audio from 25.5 s after its speaker went backstage, 62.6 s into the run. That was [the move at a room's end](../bugs/a-rooms-end-made-speakers-move.md) again.

## Single frames

Nine overloaded runs preceded the queue. In two the lab lagged by 1.5 to 2.5 s: `kept` held, and `content` broke 206 and 264 times, in 26 episodes that all had over 100 ms of the lab's own delay. In seven the servers had two cores and the lab its own, and the old clauses of `kept`, `absent` and `content` held.

| lead | result |
|---|---|
| a single lost frame | It did not recur. [A watermark that went backward](../bugs/a-watermark-went-backward.md) fits it, but is not proved to be its cause. |
| 6 s lost at a room's end | A like loss came in seed 606 above, and is fixed. |
| a frame from backstage, 18 s lost in drains, pictures misplaced after restarts | None recurred. |
| misplaced audio | Seen three times: one packet by 0.57 s, one by 1.2 s, and five by 0.79 s. |
| a collapsed cell | With announcements 21.9 s apart, 42 feeds skipped a second. |

At 11d5564e, 50 rooms with drains and stalls passed. 190 thin rooms on two cores broke time limits, as meant, and the new clause of `kept` once: five pictures from the edge of a time on air, captured from 0.4 s before a mixer's pause, were saved nowhere. [A loss that fits](../bugs/a-mixer-dropped-video-after-an-unheard-unmute.md) has since been found and fixed.
