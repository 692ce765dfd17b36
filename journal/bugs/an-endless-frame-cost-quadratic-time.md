# A frame that never ended cost the mixer quadratic time

**Found by** a tester of the feed.

**How it showed.** A guest sent 6,000 packets that each opened a keyframe, with one timestamp and no marker. Every later part took 75 ms under the room's lock, where plain packets took 0.4 ms.

**Cause.** The search for the frame's end began again at each such packet.

**Fix.** It goes on from where the last search stopped.

**Cost.** None.

**Test.** `TestAFrameThatNeverEndsCostsLinearTime` in the mixer.

**Role.** Mixer.
