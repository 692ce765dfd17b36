# Trials of video cut a narrow listener's audio

**Found by** an independent record of clients under load.

**How it showed.** With no fault, a listener without transport-cc on a steady 150 kbit/s lost 10 to 14 s of speech in 90 s, in spells of up to 8 s. With the other's video muted they lost none.

**Cause.** The relay learns whether such a link has widened by sending video. It ended that trial, or noticed the first overload, only on the echo of a sender report. The full queue drops nearly all of those.

**Fix.** NACKs come up the other way, which is free. A run of twelve more NACKs than packets now counts as a report that shows a full queue.

| in virtual time | audio in time at 130, 150, 200 and 300 kbit/s | video after the link widens, at 15% random loss |
|---|---|---|
| Before | 72, 62, 93, 99% | 100% |
| NACKs only end a trial, or confirm a report | 83, 90, 98, 99% | 100% |
| 8 NACKs beyond 0.4 for each packet | 99, 99, 99, 99% | **0%** |
| 24 beyond one for each packet | 98, 97, 98, 99% | 100% |
| **12 beyond one for each packet** | 98, 98, 98, 99% | 100% |

We had blamed the trials alone. The second row showed that the first overload could go unnoticed for 18 s.

**Still open.** A trial fills the queue before its first NACK can return, and costs up to 0.5 s. A probe short enough to cost nothing cannot be timed by reports that come five times a second.

**Cost.** A counter for each listener.

**Test.** `TestTrialsOfVideoCostAListenerWithoutTransportCCNoAudio` fails below 96%, and is expected to fail above that. `TestVideoReturnsToALossyListenerWhoseLinkWidens` guards the third row.
