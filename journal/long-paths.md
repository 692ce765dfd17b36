# A long path is a path

**The rule.** A connection's path is its quickest round trip, the DTLS handshake included, which ends before any media can queue. Its length counts as known once
six round trips in a row have been within 100 ms of that, while the relay's loop was not late (`internal/rtc/capture/path.go`). Bounds on a capture time that are no wider than
such a path count at once, up to a round trip of 1 s, and their stamp says so. Wider bounds still mean a queue.

The mixer takes such a path to be as long both ways (`internal/mixer/align/longpath.go`). It mixes a frame 240 ms before its quickest arrival, but never before the middle of its
bounds, nor more than 250 ms after it. Past 1 s the speaker is late, is told so, and is only in their own track.

## The problem

A guest with a round trip of over 250 ms was missing from the feed for their first 5 s, and one with over 550 ms [for good](bugs/a-long-path-was-left-out.md).
That followed from "no frame is mixed over 300 ms from its capture", read for a path whose whole length may lie in either direction. Real long paths, across an ocean or by way of
a satellite, are nearly symmetric, so the rule left out real guests to be right about a link that hardly exists. The lab promised such guests nothing, and passed
`scenarios/faraway.yaml` without looking at them.

## The options

| option | result |
|---|---|
| Leave out whatever may be 300 ms off | The problem. |
| Never leave out for doubt | Not built. Doubt about a queue is what [keeps frames from being mixed seconds late](capture-times.md). |
| Mix in the middle of the bounds | Not built. At 450 ms each way, the last 110 ms of every 500 ms part would miss its deadline. |
| Trust the handshake alone | Not built. A lost flight adds a second to it, and in a failover it waits in the same socket as everyone's media. |
| Always 240 ms before the arrival | Not built. At 450 ms each way, a frame of the thin profile may be shown 115 ms after its place, which is 325 ms late. |
| **A path that later round trips confirm, and a place that is bounded on both sides** | Kept. |

Of the frames from long links, these were in the feed, through the death of a relay and of a mixer. Every promise held in each run, `content` unchanged.

| `faraway.yaml` | seed | apps: audio, video | stock clients: audio, video |
|---|---|---|---|
| as it is: 150 to 430 ms each way | 7101 | 99.7%, 98.2% | 99.9%, 96.6% |
| with 450 ms, 40 ms of jitter and 1% loss | 7102 | 99.6%, 97.3% | 100%, 87.3% |
| the same, thin | 7103 | 99.9%, 98.1% | 99.9%, 100% |

In virtual time, 600 senders of four kinds with round trips from 200 ms to 1 s each had over 22 of their 24 s mixed. In 600 more shows with queues and moves on such paths,
no frame ran backward or was over 300 ms off. `scenarios/extra/queued.sh`, whose handshakes do meet queues of seconds, had no frame over 300 ms off in five runs.
In one of them, a room mixed two speakers 92 ms apart, as a shallow queue on a first connection always could. That run's record was not kept. Commit 3298f5c, which lacks the rule, broke the same clause in one run of twelve, by 150 ms.

## Exits still hold

An exit's position relies on this: a part holds nothing that was captured over 300 ms after its end. Audio is placed at most 280 ms before its arrival. A part's last picture is
a frame interval before its end, so video may be shown that much earlier still, which is what lets the thin profile's wide window fit. Both follow from arrivals alone.
The check at an unmute uses the true lower bound, and not the shifted one.

## What it costs

- A far guest is mixed late by their way up less 240 ms: 190 ms at 430 ms each way. The others heard them later still.
- A path that is long only on the way up is now mixed late, where it was left out. `TestAPathThatIsLongOnlyOnTheWayUpIsMixedNearItsCapture` shows it, and is expected to fail.
  One of nearly 1 s that is long only on the way down can have pictures, and no sound, over 300 ms early.
- A queue that has stood unchanged since before the handshake passes for a path.

## Links that are long and worse

A sweep had 48 rooms of two, apps and stock clients, at 300, 380, 450 and 495 ms each way. Each delay came plain, with 100 or 300 ms of jitter, and with three caps. A relay died at 15 s.
Commit 3298f5c kept `content`, by mixing hardly anybody. This rule broke it in two ways.

| link | mixed late by | cause | now |
|---|---|---|---|
| 450 ms, with 100 ms of jitter | 335 to 368 ms, for 28 s | A much quicker round trip put the path's length in doubt, and its tracks still counted as converged until their next frame. A packet in between got bounds of 200 ms, which the mixer kept as the speaker's best. | Fixed, and not seen in two more sweeps. `TestAPathWhoseLengthComesIntoDoubtGivesNoNarrowBounds`. |
| 380 ms, with a cap below the sender's rate | 300 to 341 ms, and once 382 in the thin profile | The cap's queue of 200 ms stands on the way up while a connection measures its path. The middle of its bounds is then 100 ms late, and the rule allows for 50. | [Fixed](#a-full-queue-drops-packets). |

For the second, the mixer was made to remember the shortest long path of any of the speaker's connections, and to take the excess for a queue. That changed nothing: 1,241 breaches against 1,042.
In the one case that was traced, the shortest path that any stamp had shown was already 880 ms, not 760. It was taken out. To allow 100 ms for everyone would leave out the audio of paths whose
bounds are over 920 ms apart, which a long link's may be.

## A full queue drops packets

The first attempt remembered *bounded* stamps. But a speaker who overruns their uplink from the start gets none on their first connection, which sees the queue for what it is. The wrong ones come from the next connection, which is made behind it.
The defect was also wider than it had seemed: in virtual time, 50 ms each way behind a queue of 760 ms was mixed 585 ms late.

| option | result |
|---|---|
| Mix 280 ms before the arrival, not 240 | Not built. It covers the lab's queue of 200 ms up to a round trip of 940 ms, and no deeper one. |
| The speaker's quickest round trip ever | Not built. It needs a field on the trunk and in the cursors, and leaves out for good one who goes from Wi-Fi to a satellite. |
| **The upper bounds of unbounded stamps.** They come from arrivals, so they are right, and the sender's clock carries them to the next connection. | Kept, for a deep buffer that drops nothing. Drift uses it up at 1 ms a second, and a new mixer lacks it. |
| **The uplink's losses.** A queue that a sender keeps standing is full, and a keyframe overflows it. | Kept. It needs no memory of another connection. |
| The same, with doubt only from three losses over 4% | 30 of 200 shows with 10% loss were mixed late: a second is too short to gather three. So a connection that was made while its speaker was sending starts in doubt. |

An honest speaker loses nothing by that second, if they send sender reports: the mixer places them by the connection before. One who is over 520 ms away and loses over 4% is left out, once that memory has drifted. No promise covers such a link,
and what they say is in their track. The test of the known issue had one connection, no losses and no earlier packets, which is [a path that is long only on the way up](../docs/limits.md#a-slow-video-encoder-behind-a-long-uplink-is-mixed-over-300-ms-late).
It now plays the whole history, with any delay and depth, and a takeover.

A sweep had 64 rooms of two, apps and stock clients, at 200, 300, 380 and 450 ms each way: with caps of 200, 270 and 330 kbit/s, and with 1% loss and 40 ms of jitter. Two relays and a mixer died in turn.
It broke `content` 1,523 times before, and never after, nor in the thin profile (one run each). Of the uncapped guests' audio, 98.9% or more was in the feed in each group, against 99.4% before.

