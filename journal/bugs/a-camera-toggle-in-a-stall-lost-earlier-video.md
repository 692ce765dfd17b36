# A camera's toggle within a stall lost an encoder's earlier video

**Found by** an independent test of [the fix for paused video](a-queued-encoders-paused-video-was-saved.md).

**How it showed.** In a stall of 9 s, with `video_off` at 7 s and `camera_on` at 8 s, 5.4 s of video from on air were saved nowhere.

**Cause.** That fix dropped all video that may be from before the pause's end, and so also that from before its start.

**Fix.** An edge only ever moves media later, so video that is dated before the pause is from before it, and passes.
The same test found two more cases: [a relay that misses `camera_on`](a-queued-encoders-paused-video-was-saved.md), and [a standing queue at `video_off`](an-encoders-backlog-was-lost-at-a-mute.md). Their fixes replace this rule, which trusted timestamps that may have stood still.

**Cost.** None.

**Test.** `TestAnEncodersVideoFromBeforeAPauseIsKeptThoughThePauseIsOver`.

**Role.** Relay.
