# A browser that had been suspended was silent in the feed for seconds

**Found by** a tester of the clients.

**How it showed.** A Chromium was stopped for 7 s. The others heard it at once when it went on, and the feed had its picture, but lacked its sound for 2 to 7 s.

**Cause.** Its audio timestamps stand still meanwhile: a trace showed the next packet 20 ms on, and 7.6 s later. The relay took that for a queue until it had a new round trip and a new sender report for the audio.
Chromium sends such a report about every 5 s. And the echoes that it sends on waking are seconds old, so they both put off the next ICE check and made the path look too congested to probe.

**Fix.** For a second after a silence, audio that is late, or unbounded on a path that seems congested, gets an ICE check and a request for a sender report every 100 ms. The rules by which they are believed are the same.

**Cost.** Up to ten checks and requests after a stall of an uplink.

**Test.** `TestABrowsersAudioIsPlacedSoonAfterItWakes` in internal/relay.

## The first quarter of a second

The first packets after waking are the same, and come at the same times, as those behind a queue that has formed meanwhile. They were stamped as old, and the mixer dropped them before the relay knew better.

**Fix.** In that second, audio that seems over 1 s old keeps its stamp, and is marked as possibly fresh. The mixer holds it until an unmarked packet follows, and places it by that one: as fresh if the timestamps had stood still, and as old behind a queue.
Whether a packet is on air is still decided by its old stamp, so nothing that was said under a mute gets out. To hold the packets in the relay would have held up the stream's video too, which shares their history.
To stamp them as unbounded needs no mark, but gives up good bounds behind every real queue, which `TestACaptureTimeIsRightOrMarkedUnsure` forbids.

**Cost.** One flag of a trunk's records has a meaning for audio.

**Test.** `TestABrowserThatWakesLosesOnlyTwoPackets`, `TestNothingFromBeforeASleepIsPlacedAfterIt` and `TestAQueueThatFormsInASilenceMisplacesNothing` in internal/relay, and `TestAudioThatMayBeFreshWaitsToBePlaced` in internal/mixer/align.

## A browser that dates its packets

With [abs-capture-time](a-dead-downlink-costs-speech.md#until-the-next-sender-report), Chromium dates the first packet after its timestamps have slipped. In a trace, the first packet after a sleep of 4.6 s was dated before it, and the second after it.

**Fix.** A date that shows a slip of over 150 ms starts the track afresh, and the mixer places that packet and the next by the sender's clock. None is then lost, after a short sleep either.

**Test.** `TestABrowserThatDatesItsAudioLosesNothingOnWaking` and `TestDatedAudioFromBeforeASleepIsNotPlacedAfterIt` in internal/relay.

## What is left

No fix is possible for a sender that dates nothing, or whose clock sleeps with it. That trace has both of the cases that follow, 20 ms apart.

A packet that was captured just before the sleep, and sent after it, has the timestamp and the arrival of one that was captured on waking. To mix it would put it seconds late. So whatever comes within 25 ms of the first, or at over twice the pace of speech, stays old.
That costs two packets. It rests on the premise that held packets come in a burst.

Audio that seems under a second old may still make its part, so its stamp is kept. And a part that is cut within about 400 ms of the waking is cut before the relay knows.

Those packets are now [saved in the speaker's track](../saved-tracks.md), where their timestamps put them. Test: `TestABrowsersFirstWordAfterItWakesIsMixedOrInItsTrack`.

## An attempt to date them by later packets

A track need not be live. So in `leftover`'s `save`, audio took the time that its flow's newest packet implies by RTP time, if that was much later:

```go
saved.Stamp = capture.Refresh(saved.Stamp, f.implied(i, &f.packets[len(f.packets)-1]))
```

The known bug's test then passes. But the error moves to the packets that were on their way at the sleep. These are 7 s from their place, after a simulated sleep of 7 s:

| Packets held over the sleep | Without it: saved too early | With it: saved too late |
|---|---|---|
| 0 | 2 | 0 |
| 1 | 1 | 1 |
| 3 | 2 | 3 |
| 10 | 9 | 10 |

Numbers and timestamps run on evenly across the sleep, so a later packet tells how long that was, and not where it lay.
The trace of a real browser above had one packet held, where the attempt gains nothing. It is not adopted.

At first it seemed to misplace nothing, because the test's model of the mix took packets that came 7 s late, and so they never reached the track.
`TestNothingFromBeforeASleepIsSavedAfterIt` now fails with it.

## Down to two packets

Two of the three cases were no twins, and are mended.

- **Behind held packets,** the pace was measured from the burst's first packet, so as much fresh speech as had been held passed for old: 9 packets behind 10. It is now measured from the burst's last.
- **After a short sleep,** audio was marked only if it seemed a second old, and up to 250 ms was misplaced. It is now marked from 250 ms on. The price is that a queue of that depth, if it forms in a silence,
  keeps up to a second of a stock client's audio out of the mix. Much of that would have missed its deadline.

The first two packets are [a limit](../../docs/limits.md#the-first-40-ms-of-speech-after-a-browser-wakes-are-saved-before-its-sleep): a good link's 20 ms of jitter makes them the twins of two held ones.

**Role.** Clients.
