# A codec that was starved counted as hung, and an honest camera was banned

**Found by** a tester of the feed, as a lead.

**How it showed.** On a busy core the camera that was being decoded was logged as having "crashed or hung the decoder", and left the feed for 4 s, and twice as long each time after.

**Cause.** The watchdog went by the wall clock alone.

**Fix.** When a step has taken 1 s, the watchdog reads `/proc`. A codec that wants a core or waits for the disk, and has had under half of a core, gets more time: up to 4 s of CPU and 30 s in all. So it does if the mixer itself was paused.

**Cost.** One read of `/proc` for each part. On a starved machine a codec that really spins is killed later.

**Test.** `TestACodecThatIsStarvedIsNotTakenForHung` in the real engine.

**Role.** Mixer.
