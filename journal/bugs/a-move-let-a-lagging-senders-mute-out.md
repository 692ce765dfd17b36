# A change of relay let a lagging sender's mute out

**Found by** an independent test of the changes to dating.

**How it showed.** A sender's media waited 1 s inside it, as its true sender reports showed. It moved to the standby 0.3 to 0.6 s after an unmute. Up to 1 s from under the mute was then in the feed and the track, in 6 of 6 rooms, and in none without the move.

**Cause.** The first relay rightly held those packets. After the move it dated them by the bounds of a packet at the other relay, and bounds take a queue inside the sender for a slip of its timestamps.

**Fix.** It subtracts the longest queue that it has seen in that sender, as it does for its own packets. The test's script then held in 6 of 6 rooms, in one run.

**Cost.** None in time. If a sender's tracks lag by different amounts, the prompter one loses the difference from what was held at the move.

**Not done.** Stragglers are dated by the earliest of several ties, and by the other relay's bounds if there is no other. We did not try whether that lets anything into a track.

**Test.** `TestAMoveJustAfterAnUnmuteLetsOutNothingThatALaggingSenderQueuedUnderIt`. Without the fix the mixer has 8 to 28% of the mute's sound. Its first form passed either way, because its client had no name.

## Still open

An independent test of this fix stalled such a sender's link across the unmute, so that its queue went to the standby. Up to 0.6 s of the mute was saved in 9 of 20 rooms, and in 12 of 16 before the fix.
The likely cause is that the standby's first reports wait in the stall too, and the other relay does not tell it of the delay. No fix was tried. `TestAStandbyLetsOutNothingThatALaggingSenderQueuedUnderAMute` is expected to fail.
