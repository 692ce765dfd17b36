# A test took the frames around a room's end for a leak

**Found by** a run of the test on full cores.

**How it showed.** In `TestNoQuarantinedFrameIsForwardedMixedOrInATrack`, listeners had 54 frames that were also in the quarantine, and the feed had two. The two frames that the test printed were from 6.7 s after the last mute, when the room ended.

**Cause.** The end takes speakers off the air as a mute does, so the frames around it are quarantined. A relay that has not yet heard of the end still forwards them, and the end's answer waits for no such relay.
The test allowed for that overlap at each mute, and not at the end. In twelve passing runs, the last forwarded frame and the first quarantined one were mostly 20 ms apart, so there was no margin.

**Fix.** The end counts as one more exit. The feed and the tracks are judged at the end exactly as at a mute. Listeners are not judged from a second before the end.
With one relay cut off from control for 350 ms at the end, the old test failed 1 run of 5, and the new test none of 5. Pausing a relay or the mixer for as long did not provoke the failure in 8 runs.

**Cost.** None.

**Role.** Tests.
