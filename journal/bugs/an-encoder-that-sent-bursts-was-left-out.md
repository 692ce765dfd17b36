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

**Cost.** Such an encoder is one burst later in the feed and after an unmute, and loses up to one burst at a kick or the room's end. Every encoder frees its seat 100 ms later.

**Test.** `TestAnRTMPEncoderOfOneFrameASecondIsInTheFeed` in e2e, and `TestBurstsArePlayedOutAtAnEvenPace` and those after it in internal/ingest.
