# Late speech was destroyed

**How it showed.** A Chromium's uplink fell to a quarter of its rate for 8 s, behind a queue of 1 s. The link dropped 0.1 s of its speech. The recording lacked 8.62 s.

**Cause.** A part is cut 340 ms after its end. Audio that comes a second late reaches the other speakers, and the mixer decoded it and threw it away.

**Fix.** [It is saved in the speaker's track](../saved-tracks.md). In the same run, 0.02 s was in neither the feed nor the track. The feed itself still lacks it, as a late speaker must not delay the mix.

**Test.** `TestSpeechThatANarrowedUplinkDelaysIsInTheFeedOrTheSpeakersTrack` in e2e has FFmpeg decode both, and compares them 20 ms at a time.

**Role.** Relay.
