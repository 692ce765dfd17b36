# An RTMP encoder that sent in bursts was left out of the feed

**Found by** an independent test of encoders.

**How it showed.** FFmpeg holds each kind of media until the other's next frame. At one picture a second the room showed `late`, and only the track had the speech. With AAC at 8 kHz the feed lacked the first 6 s.

**Cause.** The edge passed each burst on at once. A relay bounds capture times only on a path whose delay is steady within 80 ms, and the start of a long burst comes after its part is mixed.

**Fix.** A pacer at the edge plays each burst out by its timestamps. It acts only if the stream opens with a burst or has two in a row, so a stall's backlog still passes at once.
It stands before the speaker's timeline, to which it is one more queue: its delay counts at an unmute, and is added to each ping's round trip. At the stream's end it plays out what it has. Before, the speaker stopped with its last samples unsent.

With stock FFmpeg, the feed is whole from this second on, in one run each. FFmpeg's own start takes 2.4 s at one picture a second.

| | only after two bursts | also after an opening one |
|---|---|---|
| 1 picture a second | 8.5 | 7.4 |
| 2 | 6.7 | 6.7 |
| 5 | 2.7 | 2.2 |
| AAC at 8 kHz | 2.3 | 2.2 |

**Not chosen.** Moving the timestamps on by the pacer's delay would spare the timeline's 2 s. But a link that stalls regularly makes bursts too, and its delay would then not count at an unmute.

**A regression.** At first bursts of up to 5 s were paced. An independent test showed that this lost up to 4 s of speech at a mute, a leave or the room's end, also of an ordinary encoder whose link kept stalling.
A loss is worse than a gap in the feed, so only bursts of up to 1.1 s are now paced. At a mute or a move to backstage the rest is sent at once, which [proves its age](an-encoders-backlog-was-lost-at-a-mute.md).

**The second attempt.** The edge's speaker now outlives its seat by 100 ms, in which the pacer sends all that it holds. A relay keeps the connection of a muxed sender for that, though its link shows no backlog.
A publisher sent 10 s in bursts of 1 s, with 100 pictures, and the change came 100 ms after the last. The track then had, in one or two runs each:

| change | before | now |
|---|---|---|
| kick | 9.12 s | 9.62, 9.66 s |
| the room's end | 9.12 s | 9.50 s |
| takeover at the same edge | 9.24 s | 9.98, 9.94 s |
| at another edge, by a client that sent nothing | 9.24 s | 9.82, 9.82 s |
| mute | 9.64 s | 9.60 s |

The rest is the mixer's margin before a revocation. Passing on the next burst would date it better, but would send a kicked speaker's media to a relay that may have missed the kick.

The timeline also makes up the pacer's first delay at once, and counts it as a queue, so it still holds at an unmute. The feed of stock FFmpeg at one picture a second is now whole from second 5.5, and not 7.4.

**What failed.**

| tried or weighed | result |
|---|---|
| Sending the held video at once at a `mute_video` or `video_off` | 99 and 93 pictures were saved, and not 91 and 88. But both kinds share a timeline, and the feed then lacked 0.6 s of speech. FFmpeg's bursts have one picture, which nothing behind it dates. |
| Pacing bursts of 2 s | Unpaced, all 10 s were saved at each of those changes. Pacing would trade half a second of that, and a whole burst at the edge's death, for the feed. |
| Holding nothing, while the relay postpones the bursts as it does for lip sync | It would end every one of these losses. It needs capture bounds on a path that is not steady, and was not built. |

**Cost.** Such an encoder is one burst later in the feed and after an unmute, and loses up to half a second at a kick or the room's end. Every encoder frees its seat, or hears of its kick, 100 ms later.

**Test.** `TestAnRTMPEncoderOfOneFrameASecondIsInTheFeed` in e2e, and `TestBurstsArePlayedOutAtAnEvenPace` and those after it in internal/rtmp/ingest. `TestAPacersDelayIsMadeUpAtOnceAndCountsAsAQueue` in internal/rtc/speaker.

**Role.** Edge.
