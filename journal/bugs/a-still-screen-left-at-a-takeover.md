# A still screen left the feed when its room changed mixer

**Found by** a tester of the feed.

**How it showed.** A screen had sent no frame for 12 s when its mixer was drained. From then on the feed was an empty stage.

**Cause.** The relay keeps a keyframe for 8 s. The mixer asked for one only while packets were waiting, and the relay only for a layer that was sending.

**Fix.** The mixer asks for a keyframe while it hears a speaker who shares a screen and has no picture of it. The relay passes that on although no video comes, also after an unmute. Keeping the last GOP in the relay would have kept all the audio since then too, as they share a history.

**Cost.** The tile is still missing until the keyframe has come, for about a second.

**Test.** `TestAStillScreenStaysInTheFeedWhenItsRoomChangesMixer` in e2e.

**Role.** Mixer.
