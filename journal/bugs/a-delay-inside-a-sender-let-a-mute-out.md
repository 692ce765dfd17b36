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
