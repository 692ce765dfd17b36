# Repaired or reordered speech was dropped as muted, long after an unmute

**Found by** an independent test of the clients.

**How it showed.** 20 s after an unmute, guests' links stalled or dropped, and they moved to the standby. Up to 2.5 s of their speech was counted as muted.

**Cause.** A packet that was sent before the first one on air is dated from that one. Only its lower bound was used, which at an idle standby is the round trip just after the unmute.

**Fix.** Such a packet is dropped only if the first one's upper bound puts it before the unmute. If only the lower bound does, it is held until another dates it.

Our first version also let that lower bound stand for the packet when it dated others. The real case then still lost a picture, and lost none in four runs without that.

**Cost.** A few more packets wait in the hold.

**Test.** `TestABacklogThatIsReorderedLongAfterAnUnmuteReachesTheMixer`.

**Role.** Relay.
