# Stalled video from the 3 s after a pause was refused, and some was saved undecodable

**Found by** [tracing overloaded runs](../runs/traced-overloads.md). `stalls.yaml` had shown the first before, and we had [put it down to a missing keyframe](speech-that-a-mute-overtook-was-lost.md#the-third-attempt).

**How it showed.** Five times in three runs, video that a mute had overtaken in a stalled link was lost, each time up to exactly 3 s after an earlier `unmute_video`. The relay had logged it. Five more times, such video was saved and did not decode.

| cause | fix |
|---|---|
| A straggler's record says so by being unbounded. Mixers and stores take an unbounded frame to be up to 3 s older than its date, and so maybe from the pause. But its relay has proved that it is not. | That rule spares stragglers. The count of unmutes still rules out those of a relay that missed the pause. |
| A new mixer was replayed the end of a stream without its keyframe, and dropped it. When the stragglers brought those frames again, it took them for duplicates. | It takes them in again, as it does a far relay's replay. |
| A speaker had changed relay just before the stall. The keyframe of a move has no bounds yet, and the relay kept no such packet for the stragglers. | It does, if the packet went on air in that airing, and that had no pause. |

**Cost.** A mixer keeps a flow's video for 10 s after a straggler.

**With no mute,** no frames were kept for the late ones. The mixer has them, but a new one does not. That showed three times, for 0.2 to 0.4 s of video. A relay now logs the video since the last keyframe again when a silent link resumes, if a mixer has subscribed meanwhile. `TestANewMixerGetsTheKeyframeOfVideoThatALongStallHeld` shows it.

**Test.** `go test ./internal/mixer ./internal/store ./internal/relay -run 'StalledVideoFromJustAfter|ASuccessorHasDropped|BringTheKeyframe'`.

**Role.** Relay.
