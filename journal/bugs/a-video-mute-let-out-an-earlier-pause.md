# A `mute_video` let out pictures from under an earlier `video_off`

**Found by** an independent test of the host's powers.

**How it showed.** Senders on a link of 150 ms went on sending under `video_off`, and a `mute_video` followed 0.3 to 1 s after each `camera_on`.
In 300 pauses, the tracks got 40 pictures from up to about 150 ms before `camera_on` was asked.

**Cause.** A frame that reaches a relay before a mute's cutoff is saved, unless an earlier pause hides it. That exception had its own test for
the earlier pauses, which looked only at the frame's latest possible time.

**Fix.** It asks the rule that judges every other frame, `AirLog.shows`, about the log as it stood before the mute. Mixers and stores share it. The same run then saved none.

**Cost.** A frame just before a mute is withheld if it may be from an earlier pause, as it is without the mute.

**Test.** `go test ./internal/room -run AVideoMuteLetsOutNoPicture`

**Role.** Control.
