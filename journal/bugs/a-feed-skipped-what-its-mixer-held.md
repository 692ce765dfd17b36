# A feed that was over 7 s behind skipped time whose packets its mixer held

**Found by** a tester of the feed. The simulation's overloads had shown it too.

**How it showed.** A kick refused 20 s of parts, and each took 250 ms to cut again. The recording left out 9 s.

**Cause.** Only the refused parts were exempt from the rule that a feed jumps to the present when it is 7 s behind. The packets that had come meanwhile were thrown away.

**Fix.** A room that has been cut without a break of 7 s has all its packets, and does not jump until it is 47 s behind.

**Cost.** A mixer that is short of CPU for good, with no other to take its rooms, lets its feeds fall up to 47 s behind before it skips. That was 7 s.

**Test.** `TestCuttingABacklogAgainSkipsNothing` in the mixer.

**Role.** Mixer.
