# Trials of video cut a narrow listener's audio

**Found by** an independent record of clients under load.

**How it showed.** With no fault, a listener without transport-cc on a steady 150 kbit/s lost 10 to 14 s of speech in 90 s, in spells of up to 8 s. With the other's video muted they lost none.

**Cause.** The relay learns whether such a link has widened by sending video. It ended that trial, or noticed the first overload, only on the echo of a sender report. The full queue drops nearly all of those.

**A fix that we undid.** NACKs come up the other way, which is free. In e2ea0b8a, a run of twelve more NACKs than packets counted as a report that shows a full queue.

| in virtual time | audio in time at 130, 150, 200 and 300 kbit/s | video after the link widens, at 15% random loss |
|---|---|---|
| Before | 72, 62, 93, 99% | 100% |
| NACKs only end a trial, or confirm a report | 83, 90, 98, 99% | 100% |
| 8 NACKs beyond 0.4 for each packet | 99, 99, 99, 99% | **0%** |
| 24 beyond one for each packet | 98, 97, 98, 99% | 100% |
| **12 beyond one for each packet** | 98, 98, 98, 99% | 100% |

We had blamed the trials alone. The second row showed that the first overload could go unnoticed for 18 s.

With the last row, real processes lost 2.5 s in place of 10 to 14. But **`main.yaml` then failed in three runs of three:** listeners whose links lose 15% in bursts got almost no video.
Eight such listeners in virtual time had shown nothing, and nor did 24 in the lab for 20 s. It shows with 60 rooms of `main.yaml` that each have a poor link.
Asking that the NACKs go on for 1.2 s with no clean report between did not help: 74 breaches against 78, in invalid runs. In valid runs of that load, it failed with the change and passed without. That harm was worse than the bug, so **the bug is open.**

**Test.** `TestTrialsOfVideoCostAListenerWithoutTransportCCNoAudio` is expected to fail, by no more than the first row. `TestVideoReturnsToALossyListenerWhoseLinkWidens` guards the third row.

**Role.** Relay.
