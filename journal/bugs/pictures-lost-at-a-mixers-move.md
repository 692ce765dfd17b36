# A new guest's pictures were lost when the room changed mixer

**Found by** a review of the fault tests.

**How it showed.** With guests joining while the mixers were drained in turn, the feed lacked 21 to 55 pictures, from the move to the guest's next keyframe.

**Cause.** A replay's start was found by capture time. A new stream's stamps move by more than the 20 ms of slack, and packets overtake each other, so a replay could begin inside the keyframe. It also did if the first keyframe was not yet whole, and it could skip a keyframe because the next one's estimate was too early.

**Fix.** A keyframe remembers the earliest position of any of its packets, and a replay begins there. The keyframe is chosen by the upper bound on its capture. A stream with no whole keyframe is replayed from its start.

**Cost.** A replay is now and then one GOP longer. Not measured.

**Test.** `TestAReplayHoldsAllOfANewStreamsKeyframe` in internal/relay.

**Role.** Relay.
