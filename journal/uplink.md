# Who controls a browser's rate? The relay, by REMB

**The rule.** A sender that offers `goog-remb` and abs-send-time gets no transport-cc on its uplink. The relay times each packet, and tells the sender a limit for its video.
The code is `internal/rtc/bwe/uplink.go` and `internal/relay/uplink.go`.

## Two problems with one cause

- **A dead downlink stopped the video.** With no feedback, Chromium takes all that it has sent to be in flight, and [stops encoding](bugs/a-dead-downlink-holds-video-back.md).
- **A dip of the uplink cost seconds of speech.** At a quarter of its rate behind a queue of 1 s, the feed lacked 5.4 to 8.6 s of 8.

Both come from leaving the rate to the browser. It cannot tell a dead downlink from a full uplink, and it does not know that speech which is 400 ms late is lost to the feed. The relay knows both.

## What libwebrtc does with a limit

Read in its source, and then seen in Chromium 156. Without transport-cc it runs its old controller under the limit, on the counts in receiver reports. That holds its rate at 2 to 10% loss,
so at 5% it would stay at its first 300 kbit/s, and otherwise it climbs by 8% a second. But until it has had a report whose counts have advanced, it takes the limit as it is, up or down.
So our reports to such a sender have the fraction lost, which Opus's FEC and the page's statistics need, and no counts. If libwebrtc ever changes this, `TestChromiumsLayersReachAListenerAndTheFeed` will not reach its top layer.

## The runs

`TestSpeechThatANarrowedUplinkDelaysIsInTheFeedOrTheSpeakersTrack`, one run each. A quarter of that sender's rate is 128 to 138 kbit/s, and its speech with RED and RTCP takes about 90.

| | the feed lacks |
|---|---|
| transport-cc | 5.4 to 8.6 s |
| a limit from the relay | 6.7 s, 7.7 s |
| and our client pauses its video at the lowest limit and thins Opus, and no video is NACKed behind a queue | 1.4 s |
| and the audio's reserve does not fall in a pause, and three packets prove a queue | **1.0 s** |

So on a link that narrow the relay's word is not enough: Chromium never sends less than 30 kbit/s of video, which is 45 on the wire, and the queue then never drains. A page that is not ours has to pause by itself.

In the model (`uplink_test.go`, 20 seeds each), a sender of 1.8 Mbit/s that only obeys the limit has its link cut to a quarter for 8 s:

| the queue | speech that is lost or queued for over 250 ms: median, worst | with 5% loss and jitter |
|---|---|---|
| 1 s | 0.96, 1.46 s | 0.88, 1.48 s |
| 200 ms | 0.14, 0.20 s | 0.10, 0.20 s |
| 30 ms | 0.72, 1.16 s | 0.86, 1.26 s |

With its downlink cut for 6 s, a Chromium sent 3 or 4 frames in every half second, as it did before the cut.

## What it costs

- A sender that starts on a narrow link overshoots it. In the model 1.1 to 1.3 s of the first minute's speech is queued for over 250 ms, at 300 and 600 kbit/s. The video then has 83 to 85% of what the audio leaves.
- A sender whose downlink is dead keeps its rate even if its uplink narrows, until its connection fails.
- The relay saves a feedback message every 60 ms for each browser.

## Wrong guesses

- **"A delay that does not drain is a longer route."** A full queue on a link with nothing to spare does not drain either. The link must also deliver clearly less than before.
- **"Take the audio's limit away again, and it is as it was."** With RED, Chromium takes its headers off any bitrate that is set later, so Opus came back at 22 kbit/s in place of 32.
