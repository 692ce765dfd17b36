# A drain waits for another relay's encoder

**Found by** a tester of the clients. It is open.

**How it showed.** A relay with encoders was drained, became the standby and waited. The room's primary was drained too, and ran on until the rooms ended, although a third relay was idle.

**Cause.** A primary is left by changing places with the standby, and the planner does nothing for a room whose draining standby has an encoder.

**Fix.** None was tried. The two could change places, so that the third replaces the other and then becomes the primary, at the cost of three moves.

**Test.** `TestADrainDoesNotWaitForAnotherRelaysEncoder`, which is expected to fail.
