# A picture from just before `camera_on` was shown or saved

**Found by** two independent tests, three times in all. It was captured 20 to 60 ms before the request. We did not repeat it on the real programs.

**Cause.** The end of a pause was compared with the best estimate of a frame's capture time, which may be off by half a round trip.

**Fix.** The mix, the tracks and the stores compare it with the lower bound.

A fixed margin of 100 ms was tried. It dropped the keyframe with which a prompt sender resumes, which three tests rightly demand. So a stamp that is within 20 ms counts as exact.
To treat `video_off` at the relay as `mute_video` is would also allow for `encoding_ms`, but would cost an encoder all up to its next keyframe.

**Cost.** On a longer link, up to half a round trip of pictures after `camera_on`. If a keyframe is among them, the track does not decode until the next. A sender that says `stopped` is affected only if it resumes within about a second.

**Test.** `go test ./internal/mixer/... -run PrecedeTheCamerasReturn`.

**Role.** Mixer.
