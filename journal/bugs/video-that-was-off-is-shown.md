# A feed that was behind showed video that was turned off

**Found by** a third tester of the feed, in what [the fix for erased pictures](video-off-erased-earlier-pictures.md) left.

**How it showed.** While the cell had no mixer, a guest said `video_off`, went on sending, and said `camera_on` 6 s later. The recording showed them in that time. With a mixer it showed only the last 0.3 s of it.

**Cause.** The seats held a seat's present source of video, and when it was last turned off. Once it was on again, the mixer applied that to every part, however old.

**Fix.** The seats keep each pause of a speaker's video until the saved feed has passed it, [as they keep the exits](a-guests-toggling-erased-another.md). The mixer shows no frame that was captured in one.
For the relay to drop the video would have cost a keyframe request at each `camera_on`.

**Cost.** A field in the seats, in format 4. A speaker with 50 pauses that the feed has not passed cannot turn their video on until it has.

**Test.** `TestVideoThatIsOffForAWhileWithNoMixerIsNotRecordedMeanwhile` in e2e, and `TestASuccessorShowsNoVideoThatWasOff` in the mixer.

**Role.** Mixer.
