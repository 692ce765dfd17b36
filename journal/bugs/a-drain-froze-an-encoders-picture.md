# A drain froze an encoder's picture

**Found by** an independent test of the edges.

**How it showed.** When its relay was drained, an RTMP encoder's picture stood still for 1.6 s.

**Cause.** The edge changed relay at once, and such an encoder cannot be asked for a keyframe.

**Fix.** While the old relay answers, the move waits for the next keyframe, until 4.5 s after the last.

**Cost.** The encoder stays on a draining relay for that much longer.

**Test.** `TestAnEncodersPlannedMoveWaitsForItsKeyframe` in internal/rtc/speaker.

**Role.** Relay.
