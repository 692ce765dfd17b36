# About one random show in 500 misdates media across a mute

Four causes are fixed, and the bug is still open.

**Found by** `go test ./internal/relay -run NoSendersClock -shows 6400`, in which [five of 4,800 shows](../two-witnesses.md#the-random-shows) failed. We traced each packet's bounds in those, and in most that failed later.

## Fixed

| how it showed | cause | fix | test |
|---|---|---|---|
| Up to 0.4 s of muted speech reached the mixer. | The timestamps had once stood still, so the forward date was early. A report that was 0.5 s ahead then claimed too little for the last probe to refute it. | A packet's own lower bound refutes a claim as a probe does, since it rests on round trips too. | `TestReportsThatAreALittleAheadAfterAPauseDateNoMutedSpeechBeforeTheMute` |
| On-air media was dropped, 2.4 s of it in the test. | A queue inside the sender had only begun to drain, and the packet was judged as if the drain had ended. | Once a claim contradicts the relay's evidence, the lower bound holds the forward date too. | `TestSpeechBehindAnUnseenQueueThatDrainsSlowlyIsSaved` |
| Muted pictures were in the track, and others were lost. | FEC overtook a queue inside the sender. Rebuilt frames counted as prompt, and the wait for the next frame then passed for a sender that obeys a mute. | Rebuilt video counts as resent when the path's delay is measured. | `TestFECThatOvertakesAQueueInItsSenderDoesNotHideThatQueue` |
| 0.46 s of on-air speech were dropped. | A report from a pause of the microphone was ahead of the packets after the pause, and a reordered backlog put it behind them. | A report that is well ahead of the packet after it only widens bounds. | `paused_microphone_stock200002`, which CI plays |

The first three, in an earlier form, changed the share of on-air frames that are only in the quarantine from 11.9 to 12.1% in 900 of these hard shows.

## What the numbers mean

**Five of 4,800 was too low,** probably because the gate had been mended against those very seeds. The same build failed 10 of 4,800 fresh shows.

A show draws its actions and its link's losses from one generator, so any new datagram makes it another show. [The checks after a guess](a-returns-first-packet-counted-as-a-repair.md) did that to nearly all of them.

| build | usual seeds | fresh seeds, from 210,001 |
|---|---|---|
| before | 5 | 10 |
| the first three fixes in an earlier form, on the same shows | 3 | not run |
| with those checks, and without the fourth fix | 3 | 14 |
| with all of the fixes | 2 | 12 |

We had to know whether the changes had caused any of the 17 in the third row, which are 15 different failures. All 15 failed without the changes to the bounds and the lag. With the new checks sent and their answers ignored, 14 still failed, and the fourth fix mends the other.
So the fixes removed their own causes, but **the search shows no fall in the rate.**

The fourth fix first cut the chain of upper bounds at such a report, which kept 27 frames from their track in `TestABacklogThatARelayForwardsWhileItIsCutOffReachesItsTrack`. The packet after the report now carries the chain on.
With its first form, one of the 4,664 usual shows that ran in the time allowed failed.

## What is left

Most of the failures that we traced are a visit or a pause within a stall, with timestamps that stood still or jumped there. That is [a limit](../../docs/limits.md#timestamps-that-go-wrong-just-as-a-backlog-would-drain-can-date-muted-speech-on-air) if the sender has no reports. The worst let 1.3 s of muted speech reach the mixer. One needed no bad clock at all: a browser changed relay three times in one stall, and 0.3 s of its muted speech reached the track. These could be mended:

- Jitter reorders a whole backlog in these shows, and a relay discards a report that later packets have overtaken. Such a report would often have shown the pause or the jump. To place it by its timestamp was not tried, since a jump back would then date later packets too early.
- Twice a packet's upper bound fell to its own, seconds after it came, though its timestamps had stood still within the stall. We did not find by which rule.
- A backlog from a queue inside the sender was dropped although its forward date was on air. Its claim had contradicted no probe.

**Role.** Relay.
