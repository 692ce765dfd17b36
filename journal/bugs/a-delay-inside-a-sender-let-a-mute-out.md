# A delay that stands inside a sender let the end of a mute out

**Found by** a reading that set out to refute this as a limit.

**How it showed.** In virtual time, a WHIP sender held its sound for 0.9 s, within the `encoding_ms` of its offer. That much of a mute reached the mixer.

**Cause.** `encoding_ms` held for audio only with `muxed`, which WHIP cannot say. Yet FFmpeg interleaves its tracks for any muxer, so its sound waits out the video encoder's lookahead.

**Fix.** FFmpeg names itself in its offer's origin, and the relay then applies `encoding_ms` to its audio. This was not run with FFmpeg's own WHIP muxer.

## What else might show such a delay

| weighed | why not |
|---|---|
| `encoding_ms` for every sender's audio | Browsers, OBS and GStreamer send sound at once, and would lose a second of speech after each unmute. A longer delay would still pass. |
| The time from the handshake to the first frame | A client may connect minutes before it sends, and a queue may be older than the connection. |
| Taking each slip of the timestamps for a queue | A sender that counts samples, and sends none while muted, slips by the mute's length. It would lose as much after every later unmute. |
| The delay of an answer to a keyframe request | It shows nothing of the audio, and many encoders ignore the request. |

So a delay that the sender neither states nor reports remains. It was called a limit, which was [partly refuted](../refuting-the-limits.md#the-third-round).

**Cost.** FFmpeg over WHIP loses up to `encoding_ms` of speech after an unmute.

**Test.** `TestMutedSoundThatWaitsForItsPictureInAWHIPMuxerStaysOffAir`. `TestAQueueThatStandsInASenderLetsOutNothingFromUnderAMute` shows what is left.

## A delay that begins in mid-connection

**Found by** that refutation, and measured by a random test in virtual time (`shows_test.go`). Its guest is one of four kinds of sender, with stalls, moves, mutes, promotions, and queues of up to 2.5 s that stand, or drain at 1.05 times their pace or faster. 74 of its first 200 shows leaked.

**Cause.** Frames that come later while round trips stay quick were taken for timestamps that had slipped. That is right for the mix, and was also used at an unmute. Even sender reports that showed no slip were forgotten at the discontinuity.

**Fix** (`internal/rtc/capture/slip.go`). Each track keeps a second offset, which outlasts discontinuities and rises only on evidence. Its packets are held until they are on air by that one too. The evidence is:

| evidence | for whom |
|---|---|
| Sender reports | Clients that receive media |
| Reports that show a gradual slip, of up to 150 ms or 5% | Encoders too. One that paces itself by sleeping would otherwise come to lose 30 s after each unmute. |
| A silence whose ends are within 1 s of a mute's, or in which the other relay had the speaker, or of over 30 s | All |

A new track has no such history. Its pace must now be even for up to 1 s, and not 400 ms, if its backlog drained slowly. After a burst, 200 ms are enough.

| what still leaked | shows | mended by |
|---|---|---|
| A link's stall that matched a mute passed for obedience, and each report in a stall raised the offset by 25 ms. | 14 of 600 | Only round trips measure a believed slip, and what was queued before it still counts. A report moves the offset only by what it says. |
| Reports that a burst had reordered passed for a slow clock. | 17 of 1,500 | One that was overtaken is ignored. |
| The other relay's packets tied the sender's clock to ours too late, as they had queued too. | 1 of 2,000 | The earliest tie counts, a fresh report's included. |
| A reordered packet from before a discontinuity has only its arrival for a date. It dated a held repair from under the mute half a second too late. | 1 of 2,000 | Such a packet dates no other. |

The last needs only a queue that drains, and lets out a packet or two from well inside a mute. That fits [the two packets that a track once held](../an-unmute-fails-closed.md), whose record cannot prove it.
To take back a believed slip as the link's backlog drained was tried first. The head of the backlog had gone on air by then.

**Cost.** A WHIP encoder whose timestamps stood still goes on air that much later after each unmute, and so does a sender without reports whose clock is slow. Of all that was said on air, 200 shows lost 7.7% before, and 2,000 lost 7.0% after.

**Test.** `go test ./internal/relay -run 'QueueThatForms|StandStillInEachMute|SlowClockGoes'`, and `go test ./internal/relay -run NoRandomShow -shows 2000`.

## Part of that was undone

**Found by** an independent test of the fix.

**How it showed.** A browser that published by WHIP, and had its microphone off for 12 s in a rehearsal, lost the show's first 12 s. A pion sender that was idle after its sound check was never heard. To doubt an encoder's reports cost far more in plain use than we had guessed.

**Fix.** Every sender's reports are believed, so the rule for gradual slips is gone. Without a report, a silence in which the sender answers for over 3 s is a pause, and no more than 3 s are doubted. Without those answers, 3 of 300 shows leaked.

**Cost.** A standing or slowly draining queue in an encoder that dates its reports by the sending leaks again, as in 0.6.0. It sends just what an idle one does. The random shows now give such a sender only queues that drain quickly.

**Test.** `TestAnEncoderThatWasIdleGoesOnAirInItsUsualTime`.

## A hiccup made the relay forget a reported delay

**Found by** an independent test of that undoing.

**How it showed.** A WHIP sender had a steady delay of 2 or 4 s, and reports that were dated by capture. With its uplink held for 250 ms near an unmute, 8 of 8 runs saved 0.4 to 3.9 s of the mute.

**Cause.** Any frame that was 150 ms late counted as the end of a pause, and the reports were set aside until the next. The frames alone show no delay that was there from the start.

**Fix.** What the last report showed before the silence still counts, plus any queue that the frames have shown. For an idle sender it is 0.

**Cost.** A few comparisons for each packet of an encoder that awaits a report, or of a sender without any. It was not measured.

**Test.** `TestADelayThatAnEncodersReportsShowOutlastsAHiccup`.

## Still open: the first words after a pause

**Found by** the same test. A pion sender whose timestamps stood still across an unmute lost 0.15 to 1.05 s, up to its next report.

**Cause.** A WHIP encoder's last reports show no slip, so `pair` keeps its offset, and its packets are dropped as muted. That is old. Another client's packets are now held for `Queued`. If it slips again before the report, `release` dates them after their own arrival, and drops them. That came with `slip.go`.

| weighed | why not |
|---|---|
| Dating such a held packet by its arrival | Muted speech that had waited in a link would pass whenever the timestamps slipped after it. |
| Holding the encoder's packets until its report | A later packet would date them across the slip, and so too late if they had really queued. |
| Setting a client's reports aside after a move, as an encoder's are after a pause | A queue that formed while it was away would leak until its next report. |

**Test.** `TestTheFirstWordsAfterAPauseThatSpansAnUnmuteAreSaved` is expected to fail for a WHIP encoder. [Other clients are mended](a-lagging-sender-lost-speech-after-a-move.md).

## What is left cannot fail closed

Each remaining case sends the same packets, at the same times, as an ordinary sender. To doubt one is to doubt the other.

| the delay | its ordinary twin | which would lose, at each unmute |
|---|---|---|
| is there from the first frame | a sender that connects before it captures | the time between the two |
| begins with a silence of over 3 s, or with a mute or a move | one that counts its timestamps and pauses | the pause |
| has reports that are dated by the sending | pion after an idle time | that time, as in the fix that was undone |
| grows past 3 s, with no reports | one with a slow clock, or many short pauses | ever more |

**Role.** Relay.
