# Turning video off erased it from a feed that was behind

**Found by** a second tester of the feed.

**How it showed.** A guest turned their camera off after 20 s with no mixer. The recording lacked all their video of those 20 s, although the relay replayed it.

**Cause.** The mixer knew only a seat's present source of video, and applied it to every part, however old.

**Fix.** Control notes the time of a `video_off` in the seats, and an exit carries it on. Parts that end 300 ms or more before it keep the video.
To show whatever frames exist would have been simpler, but no relay enforces the switch, so a client that goes on sending would have been shown after it.

A feed that was behind a `camera_on` still [showed what was sent before it](video-that-was-off-is-shown.md).

**Cost.** A field in the seats and in their exits, in format 4.

**Test.** `TestVideoThatIsTurnedOffWithNoMixerIsRecordedUpToThen` in e2e.

**Role.** Mixer.
