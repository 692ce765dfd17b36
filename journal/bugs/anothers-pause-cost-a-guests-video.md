# One speaker's camera switches cost another's video at a change of mixer

**Found by** an independent test of the clients.

**How it showed.** The host had paused their video over 25 times in a minute. A guest's link stalled for 8 s, and the mixer died. 38 of the guest's pictures were saved nowhere.

**Cause.** A new mixer saves no video from before [a pause that the seats have forgotten](a-successor-saved-video-from-under-a-pause.md). That bound was one time for the whole room.

**Fix.** The seats keep it for each seated speaker. The room's bound still holds for anyone else, and in a record that lacks the new field.

**Cost.** About 40 bytes for each seated speaker, in a room that has forgotten a pause.

**Not covered.** The late video of the speaker who switched so often, or of one who has left, is still withheld.

**Test.** `TestAForgottenPauseCostsOtherSpeakersNoVideoAtATakeover`.

**Role.** Mixer.
