# Beside a dead edge, a pause delayed a first picture

**Found by** a review of the fault tests.

**How it showed.** In virtual time, with one edge of two dead, a pause of 1.9 s made first pictures take 2.25 s.

**Cause.** The edge held a first playlist for longer than a player waits, so the player turned to the dead edge and back. Holding it for only 700 ms left viewers over 4 s behind.

**Fix.** The playlist is not held at all, and [says where to start](a-pause-leaves-new-viewers-behind.md).

**Cost.** As told there.

**Test.** `TestAPauseBesideADeadEdgeDelaysNoFirstPicture`.

**Role.** Clients.
