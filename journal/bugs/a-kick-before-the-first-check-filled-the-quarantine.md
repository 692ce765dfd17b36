# A kick before a connection's first check filled the quarantine

**Found by** `small-steady.yaml`, in one run of the whole test suite.

**How it showed.** On a good link, the quarantine had 9 s of a guest's video from after their kick. The guest's media had begun at about the time of the kick.

**Cause.** A closing connection got ICE checks only if it had answered one before. This one had closed before its first, so no round trip bounded any packet's age, and every packet stayed unverified. The run's raw record was not kept; the simulated cell shows the same with a kick within 40 ms of the join.

**Fix.** A closing connection is also checked during its first 3 s, as an open one is.

**Test.** `TestAGuestWhoIsKickedAsTheyConnectLeavesLittleInTheQuarantine` in relay.

**Role.** Relay.
