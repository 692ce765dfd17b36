# Video from under a pause was saved with a backlog that a mute overtook

**Found by** a review of the code, and repeated in virtual time.

**How it showed.** A sender went on through `video_off`. Its link stalled across `camera_on` and a mute, and the backlog was cut short. A frame from 2 s before `camera_on` went to the mixer, dated after it.

**Cause.** Mixers and stores enforce a pause by a frame's time. A straggler is logged at its upper bound, which is safe against the mute after it, and not against a pause before it. An RTMP encoder's queue has the same effect.

**Fix.** A seat remembers its speaker's pauses. No video is logged as a straggler if a pause touches the time between its bounds.
A like fault was found by reading: the other relay's clock dated a muxed sender's audio with no allowance for `encoding_ms`. It now has one.

**Cost.** Such a backlog lacks the video of one `encoding_ms` after `camera_on`.

**Test.** `TestVideoFromUnderAPauseIsNotSavedWithABacklogThatAMuteOvertook`.

**Role.** Relay.
