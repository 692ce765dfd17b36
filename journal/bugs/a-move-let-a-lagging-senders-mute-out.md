# A change of relay let a lagging sender's mute out

**Found by** an independent test of the changes to dating.

**How it showed.** A sender's media waited 1 s inside it, as its true sender reports showed. It moved to the standby 0.3 to 0.6 s after an unmute. Up to 1 s from under the mute was then in the feed and the track, in 6 of 6 rooms, and in none without the move.

**Cause.** The first relay rightly held those packets. After the move it dated them by the bounds of a packet at the other relay, and bounds take a queue inside the sender for a slip of its timestamps.

**Fix.** It subtracts the longest queue that it has seen in that sender, as it does for its own packets. The test's script then held in 6 of 6 rooms, in one run.

**Cost.** None in time. If a sender's tracks lag by different amounts, the prompter one loses the difference from what was held at the move.

**Not done.** Stragglers are dated by the earliest of several ties, and by the other relay's bounds if there is no other. We did not try whether that lets anything into a track.

**Test.** `TestAMoveJustAfterAnUnmuteLetsOutNothingThatALaggingSenderQueuedUnderIt`. Without the fix the mixer has 8 to 28% of the mute's sound. Its first form passed either way, because its client had no name.

## The second fix

An independent test of this fix stalled such a sender's link across the unmute, so that its queue went to the standby. Up to 0.6 s of the mute was saved in 9 of 20 rooms, and in 12 of 16 before the fix.
The standby sees such a queue from its first frame, so only sender reports show it. Those may be seconds away, or have waited in the same stall, and video may have none.

The other relay already passes on when the speaker's last report reached it. For 30 s after a move, a packet now counts as no newer than that report implies, and as up to 3 s old if it has no time on the sender's clock. Video without reports counts as being as old as its audio.
That applies only until one of the relays has forwarded the speaker after the unmute.

**Cost.** A speaker who changes relay within 3 s of an unmute is unheard until their first report there.

**Test.** `go test ./internal/relay -run NoStallThatMovesALaggingSender -drains 900` leaks in none of its cases. Three earlier forms of the fix leaked in some: they trusted a report that had waited in the stall, let a slower report replace a quicker one, or let the rule lapse while packets still waited.

**Role.** Relay.
