# An encoder that lacked CPU was silent in the feed, though its sound came promptly

**Found by** a whole run of CI, in which the host stole up to 72% of the test's cores.

**How it showed.** `TestGStreamerIsInTheFeedWithinThreeSeconds` had a silent segment, and the mixer called that speaker's audio and video late. Freezes of 0.35 s in each 0.5 s did not reproduce it.

**Reproduced** with a real-time spinner on each of three cores, which took 80% in bursts of under 90 ms from the offer on. One run of three had the silent segment and both reports. We logged each frame's bounds at the relay.

**Two causes.** The sound was at most 0.2 s old as it came. The video began 1 s behind, with the backlog of the wait for the offer, and fell further behind by 0.5 s each second.

- The relay took that backlog for a lookahead, and delayed the sound by 1.03 s for lip sync. That left a gap of as long, and brought no sync, since the video was soon too late to be shown.
- A track is placed only once ten frames in a row have had a steady delay, and any frame of either track began that count anew. So the fitful video kept the sound unplaced for 1.1 to 1.2 s.

**Fix.** An encoder's sound is delayed only for video that keeps its delay. Ten steady frames of its own now place a track of an encoder, as they always did for one that sends only sound.
Five runs of five then had the sound in time. An encoder with too little CPU to connect in time, or to make its pictures, is still late.

**Not taken.** To let a run of steady frames go on past a late one would place the sound sooner still. It would weaken the lower bound on which mutes rely.

**Test.** `TestAnEncodersAudioIsNotDelayedForVideoThatFallsEverFurtherBehind` and `TestAnEncodersAudioIsPlacedThoughItsVideoIsUnsteady`.

**Role.** Relay.
