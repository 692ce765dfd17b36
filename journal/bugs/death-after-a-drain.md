# A relay that died just after the other's drain left speakers silent for 6 s

**Found by** a review of the fault tests.

**How it showed.** With 2,000 rooms on two relays, one died 8 s after the other had come back from a drain.

**Cause.** Of two relays, one is drained only by doing without standbys, and 12,000 speakers take longer than that to connect again. Nothing told the operator when they had.

**Attempt.** The list of nodes counts each relay's rooms whose standby is missing or still being connected to, and the upgrade waits for none. The failover itself is bound by the handshakes, and is no quicker: that stays a known issue.

**Cost.** An upgrade takes longer.

**Test.** `TestTheListOfNodesShowsRoomsWithoutAStandby` in e2e; `TestAllSpeakersOfALargeFailoverWithNoStandbyAreBackInThreeSeconds` is expected to fail.

**Role.** Control.
