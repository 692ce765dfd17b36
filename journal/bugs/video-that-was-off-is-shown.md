# A feed that is behind shows video that was turned off

**Found by** a third tester of the feed, in what [the fix for erased pictures](video-off-erased-earlier-pictures.md) left.

**How it showed.** While the cell had no mixer, a guest said `video_off`, went on sending, and said `camera_on` 6 s later. The recording showed them in that time. With a mixer it showed only the last 0.3 s of it.

**Cause.** The seats hold a seat's present source of video, and when it was last turned off. Once it is on again, the mixer applies that to every part, however old.

**Fix.** None has been tried: it is a [known issue](../../docs/known-issues.md#a-feed-that-is-behind-can-show-video-that-was-turned-off). The relay could drop a seat's video while it is off, or the seats could keep the switches as they keep the exits.

**Test.** `TestVideoThatIsOffForAWhileWithNoMixerIsNotRecordedMeanwhile` in e2e, which is expected to fail.
