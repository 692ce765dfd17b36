# The Go speaker's frames repeated at a change of relay

**Found by** an independent test of the clients.

**How it showed.** At a relay's drain, 6 to 13 packets of Opus came twice, video went back to its last keyframe, and `Frame.Time` stepped back by up to 3.6 s.

**Cause.** A relay begins a listener with its cached keyframe and recent audio. The listener began afresh at each move, with no memory of what it had given out.

**Fix** (`internal/rtc/speaker/overlap.go`). Each slot keeps its time and the digests of its latest frames across moves. Video that repeats the frames since the last keyframe is skipped, and goes on without a new keyframe. Other frames that are not later by their timestamps are left out.

Timestamps alone would not do: each relay sets a slot's by its own estimate of capture time. Content alone would not either, since packets of silence are alike.

**Cost.** A hash of each frame. If the new relay begins with an older keyframe of another simulcast layer, the picture waits for the keyframe that the listener then asks for.

**Test.** `TestAListenerGetsNothingTwiceAcrossAMove`.

**Role.** Clients.
