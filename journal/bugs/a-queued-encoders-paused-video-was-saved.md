# An RTMP encoder's video from under `video_off` was saved, behind a queue

**Found by** an independent test of the clients.

**How it showed.** The encoder's link had a standing queue of 6 s. After `camera_on`, 89 pictures from before it were in the track.

**Cause.** The edge moves late media up to the present, and its sender reports say by how much. Relays read those for a mute. A pause was judged only by mixers and stores, by the moved times.

**Fix.** For such a connection the relay drops video that may be from before the end of the speaker's last pause. It takes that time from the ledger, so it holds at a relay that missed the pause, or got the room later. A pause that the encoder's own arrival ended does not count, so that its first keyframe is shown.

To judge every pause by a packet's slack was weighed. That would leave out the mix and the listeners, and cost every browser its first keyframe.

**Cost.** After `camera_on`, as after `unmute_video`, an RTMP encoder's picture waits for its `encoding_ms`, its queue and its next keyframe. Pictures from before the pause that are still queued at its end are dropped too.

**Not covered.** What arrives before the relay has heard of `camera_on`, which is usually a few milliseconds.

**Test.** `TestAQueuedEncodersVideoFromUnderAPauseStaysOffAir`.
