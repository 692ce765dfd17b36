# A backward step of the room clock dropped a mixer's input

**Found by** a developer, who looked at such a step just after a kick.

**How it showed.** The kicked guest stayed out of the feed. But after a step of an hour the host's video was missing up to their next keyframe.

**Cause.** A mixer forgets what was captured before the end of the committed feed. Until the jump was committed that lay in the future, so it forgot every stream with each part.

**Fix.** It takes the earlier of that end's times before and after the jump.

**Cost.** None.

**Test.** `TestAMixerLivesThroughABackwardStepOfTheClockAfterARevocation` in the mixer.

**Role.** Mixer.
