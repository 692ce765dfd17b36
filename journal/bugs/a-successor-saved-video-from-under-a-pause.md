# A successor saved video from under a pause

**Found by** an independent test of the media path: an encoder sent through `video_off`, its room's mixer died soon after `camera_on`, and the track had 45 pictures from the pause.

**Cause.** The seats forgot a pause 1 s after the feed had passed it, and left no trace. A replay begins at a keyframe up to 14 s old, so the next mixer saved those frames as context.

**Fix.** The seats record the version and the end of the latest pause that they have forgotten. A mixer that never heard of it saves no video from before then, however far a replay reaches.
So that this seldom costs context, a room with at most 25 pauses keeps each for a minute. Mixers and stores now share one predicate, `AirLog.Keeps`: only mixers had doubted a frame of unbounded age.

| option | why not |
|---|---|
| Only remember pauses for longer | Privacy would rest on a timer, and toggling would fill the list. |
| Merge old pauses into one | It would enter the air log, and hide on-air video from addenda. |
| Read the air log at a takeover | It adds 2,000 reads to a large failover. |

**Cost.** One added field in the seats, and up to 25 pauses more. An older control node drops the field, so the fix is whole once those are upgraded. In a room with more pauses, a late frame just after a takeover may lack its context.
A store now leaves out video of unbounded age for 3 s after a pause, as a mixer does.

**Test.** `TestASuccessorSavesNoContextFromUnderAVideoPause`.

**Role.** Mixer.
