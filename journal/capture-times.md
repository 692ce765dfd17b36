# When was a frame captured?

**The rule.** A relay only reports bounds (`internal/rtc/capture/connection.go`). A packet was captured before it arrived, and an RTCP packet that echoes our
sender report left the sender after our report left us. Each packet carries the interval that those facts allow, widened by 1 ms a second for drift, and its time
on the sender's own clock. On the mixer, one estimator for each speaker (`estimator.go`) intersects the intervals of all their tracks and connections through that clock,
and places each frame in the middle. It is rebuilt after a takeover from the replay and the committed cursor.

- **Doubt.** A frame that might be mixed over 300 ms from its capture is left out, unless [a long path](long-paths.md) is the only reason.
- **ICE checks** [stand in for echoes](bugs/senders-without-rtcp-could-not-be-placed.md) that are slow to come, [unless exact reports are expected](bugs/an-answer-overtook-exact-reports.md). The losses below were measured before that.
- **Encoders** are [placed by their arrivals](encoders.md) and those checks.
- **Discontinuity.** Bounds that miss each other by over 150 ms do not describe one clock, so the older ones are given up.
- **Order.** Within a stream, by sequence number. Across streams, by the sender's clock; and since a speaker sends on one stream at a time, the old
  stream's run of frames must be over, and the new one's must reach 250 ms past its start (`internal/mixer/align/cursor.go`).

## The problem

What is mixed together must have been captured within 80 ms on good links, and nothing may be mixed over 300 ms from its capture on any link. No fault excuses
either. Speakers' clocks are minutes and hundreds of ppm wrong, and the field has seen sender reports that lie by seconds.

At 108a10a there were three estimators. The relay steered a point estimate for each connection. The mixer corrected that from the last relay's, and ordered streams by comparing
the two. Each had gained a rule for every failing seed, and on many machines a frame was still mixed 5 s from its capture.

`scenarios/extra/queued.sh` shows it on one machine: 25 rooms, with joins and two relay deaths, behind a throttled link whose queue grows to seconds.
Each column is one run of each build. "Long" is a variant that stays throttled for up to 9 s at a time.

| breaches of `content`, and audio in the feed | seed 5 | seed 6 | seed 7 | long, seed 8 | an earlier run of seed 5 | of long, seed 5 |
|---|---|---|---|---|---|---|
| three estimators (e515e6e) | 29, 31% | 55, 62% | 2, 54% | 30, 15% | 120, 30% | 0, 50% |
| one | 0, 31% | 0, 65% | 0, 54% | 0, 16% | **8**, 31% (a draft: see below) | 0, 50% (the draft) |

The old build's worst frame was 5.5 s late. The rest of the audio arrived after its deadline, under either build.
With the lab's senders stopped for up to 400 ms at a time, half of all the time, both builds kept `content` in two runs. The feed had 98.9 and 98.8% of the audio, against 98.4 and 99.1% before.

| | at 108a10a | now |
|---|---|---|
| places that estimate or correct a capture time | the relay's timeline; the mixer's retiming, bearings and stays | the estimator, from the relay's bounds |
| lines | 690: `timeline`, `bearing`, `stay`, `cursor`, `retime` | 692: the package `capture`, and `cursor` |
| fields of state, on the relay and on the mixer | 22 and 7 | 28 and 5 |
| named durations | 30 | 12 |

So the code is no shorter. It has fewer constants, and a queue can now only widen a bound, where it could move an estimate. We later [tried to remove](fewer-rules.md#what-had-to-stay) more of them, and kept them.
`BenchmarkLoop` (5% loss, a 20 ms tick) took 3.5 to 3.8 µs a packet in three runs, against 3.4 to 4.3 before. The mixer's `BenchmarkRooms` did not change either.

## The options

| option | result |
|---|---|
| Sender reports first, arrivals when they lie | Not built. It needs a judgement of when a report lies, and a browser's first audio report may take 5 s. |
| Least transit, less half the least RTT (d222b79) | On saturated links, 69,006 frames were mixed from 455 ms early to 645 ms late. Half of an RTT says nothing about which way its queue was. |
| The same, trusted for 1.5 s after a short RTT | At 8,000 rooms, 65 frames were up to 606 ms late, and 1,429 pairs over 80 ms apart. With 1.2 s of jitter, one RTT in twenty is short by luck. |
| The same, checked against a lower bound, with corrections in the mixer (108a10a) | The first table. |
| Order across relays by their estimates alone | With 2,000 rooms on saturated links, frames ran backward 639 times in a run. |
| Probe idle standby connections, so that they know the sender's clock | Not built. A browser sends no reports on a connection without media. |
| **Bounds from the relay, one estimator on the mixer** | Kept. |

The property tests in `internal/mixer/align` play four kinds of sender through both sides, with queues of up to 4 s in the sender and in each direction, up to 20 moves, and takeovers.
In 5,000 fresh seeds no frame ran backward or was over 300 ms off, and a speaker whose clock had been learned on a clear path stayed within 40 ms. They leave out the cases that
[promises.md](../docs/reference/promises.md) lists as beyond any observer. On clear links with one move, what each kind lost in 24 s:

| sender | mean | worst |
|---|---|---|
| sender reports that carry echoes, as our own speaker sends | 0 | 0 |
| a browser: echoes once a second, apart from its reports | 0.4 s | 4.6 s |
| the same, since the relay requests its sender reports (3,000 seeds) | 0.16 s | 3.0 s |
| echoes, and no sender reports | 0.4 s | 4.2 s |
| no RTCP, and no move | 1 ms | 66 ms |

A browser neither echoes nor reports on an idle standby. The old relay therefore believed its first packets there, whatever queue they had met, and lost none.
The new one at first waited for a report or an echo, so a move alone cost 180 ms on average and 2.5 s at worst, in 1,000 seeds. It now requests the
sender report (RFC 6051), which ties the new connection to the clock that the estimator knows. In 3,000 fresh seeds a move cost 1.4 ms on average and 400 ms at worst.
After a relay's death on loopback, two stock Chromiums each answered within 3 ms. What a browser still loses is at its join.

## What went wrong on the way

- **Silence is not proof that a sender never echoes.** A WHIP encoder has to be believed, and the draft believed anyone who ignored 20 reports. A queue that began just after
  a quick handshake then had a frame mixed 3.9 s late. No test in virtual time had that case; the throttled link did. A sender with media to receive now gets ten times as long.
  That in turn kept the audit's pion speakers, which report on our media and never echo, out of the feed, and the audit stopped at its start. A reception report without an echo
  now ends the longer wait. Ending it for a sender with no RTCP at all was tried too, and mixed a frame 3.95 s late behind a queue.
- **The estimator cannot vouch for itself.** The first rule of order compared placed times, which rest on the sender's clock. When that clock stepped back at a move,
  343 of the sweep's trips ran backward. Measuring a run's start by its relay's own estimate left 3, and a margin of 250 ms for 200 left none.
- **The midpoint is not always best.** When every echo has met a queue, it put stamps up to 85 ms early. So for 5 s no more than 200 ms of width is halved, as before.
  In runs with stalled relays, that cap and further probing had cut breaches from between 27 and 136 a run to between 0 and 9.
- **An echo vouches for the path, not for the sender.** A sender that stalls sends old frames behind a prompt echo, and had audio mixed 275 ms late. A browser's pacer does the same
  to video. So frames never overturn an upper bound while the sender reports show that the timestamps have not slipped.
- **A retransmission says nothing about delay.** After a 5 s pause of a relay, a chain of them once passed for a stalled microphone, and audio was mixed 3.7 s late.
- **The simulation found an old hole** as soon as it had real queues. A feed that was over 5 s behind took an unmute for a wrong clock, and mixed audio from before it.
  The mixer now compares an unmute with its own clock, and not with the feed's.

## What it cannot know

Half of any asymmetry of the path is error. So is the time that the quicker of a sender's two encoders takes. A good link whose every packet has met a queue looks like a poor one.
An estimate that becomes earlier can bring two video frames to one frame of the feed, which costs one of them.

Not built: RTCP XR (RFC 3611) should get an echo into a browser's sender reports, which would give it exact bounds, even when it is alone in a room.
