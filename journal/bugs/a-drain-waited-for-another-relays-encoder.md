# A drain waits for another relay's encoder

**Found by** a tester of the clients.

**How it showed.** A relay with encoders was drained, became the standby and waited. The room's primary was drained too, and ran on until the rooms ended, although a third relay was idle.

**Cause.** A primary is left by changing places with the standby, and the planner does nothing for a room whose draining standby has an encoder.

**Fix.** The two change places, so that the third replaces the one without an encoder, and then becomes the primary.

**Cost.** Three moves for each such room.

**Test.** `TestADrainDoesNotWaitForAnotherRelaysEncoder`.

**Role.** Control.
