# What an RTMP encoder's queue held at a mute or a `video_off` was lost

**Found by** an independent test of paused video.

**How it showed.** Behind a standing queue, `video_off` lost that queue's length of video. In virtual time a mute lost as much speech, also when the queue drained 8 s later. After a stall of 9 s that drained at four times its pace, 15% of the backlog was saved.

**Cause.** There were two. The relay [holds a packet for proof of its age](speech-that-a-mute-overtook-was-lost.md) only if its bounds show it to be late, and behind a standing queue they do not.
And it put sender reports into the chain of that proof. An edge's reports overtake the backlog, so each broke the chain.

**Fix.** A muxed sender's packet is also held if its reports show it to be late, and those reports stay out of the chain.

**Not chosen.** A ping whose answer takes as long as the lag suggests a queue in the link. But FFmpeg reads its socket only every few packets, and a downlink can queue too. Either, after a pause of the source, would save muted speech.
So a queue that never drains is a limit.

**Cost.** Up to 10 MiB for 30 s after each mute of an encoder that is behind.

**Test.** `TestWhatAnEncodersStandingQueueHoldsAsItGoesOffAirIsSavedOnceThatDrains` and `TestAnEncodersVideoFromBeforeAPauseIsKeptThoughThePauseIsOver`.

**Role.** Relay.
