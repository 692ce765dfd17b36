# A mixer whose codec once started slowly never mixed a real room

**Found by** a tester of the feed.

**How it showed.** The codec's trial was paused for 1.5 s as the mixer started. The mixer was ready, its live room gained no segment, and new rooms were refused until it was restarted.

**Cause.** The trial ran once, under the limit of 1 s that is meant for a frame.

**Fix.** A failed trial is repeated every 2 s, and the mixer takes up its real rooms when one succeeds. A codec that waits for a core or the disk is no longer killed after 1 s.

**Cost.** A mixer whose codec cannot work starts it every 2 s.

**Test.** `TestAMixerWhoseCodecStartedSlowlyOnceStillMixesRealRooms` in e2e.

**Role.** Mixer.
