# A mixer forgot the keyframe after a long pause of the video

**Found by** [runs of `tunnels.yaml`](../runs/returns-within-stalls.md), on two seeds. The code is the same in 0.8.0.

**How it showed.** A speaker's video was muted for about 27 s. Their link stalled 2 to 4 s after the unmute, so three to seven pictures came too late for the feed. Those were in the track without the frames back to their keyframe, and did not decode.

**Cause.** A mixer keeps a flow's settled video from the keyframe that the next frame needs. For 5 s after a gap in the numbers, it keeps it from the keyframe before the gap, since the gap may still be filled. A muted camera leaves such a gap.
A keyframe is kept for at most 30 s. If the old keyframe reached that age within those 5 s, `flow.forget` dropped all that was settled, and the new keyframe with it.

**Wrong guess.** Both cases followed an unmute, so we first read the verdicts on frames near a pause's end. The relay's trace showed that every frame of the context had good bounds. The pause's length was what the two had in common.

**Fix.** If the gap's keyframe is too old, the flow keeps the context of its next frame.

We found the cause by reading, and did not trace the mixer. One of the two seeds had failed so twice, and passed with the fix.

**Cost.** None that a flow without a gap does not have.

**Test.** `TestVideoThatResumesAfterALongPauseKeepsItsNewKeyframe`.

**Role.** Mixer.
