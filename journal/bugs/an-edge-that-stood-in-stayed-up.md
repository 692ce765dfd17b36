# A draining edge that had stood in stayed listed as up

**Found by** the author of [the stand-in](an-edges-drain-cut-its-encoders-off.md), as its cost.

**How it showed.** Once another edge was back, `kiteline node list` still called the draining one `up`. It was ready, and was given viewers and restreams until it exited with its last encoder.

**Cause.** It marked its new run as draining only when that encoder had gone.

**Fix.** It does so as soon as another edge is up, and stands in again if need be. Two that stand in must not both give way, so an edge with no RTMP address counts only if its record is the later one.

**Not chosen.** A field in the record would name a stand-in exactly, but an older control node would drop it.

**Cost.** None.

**Test.** `TestADrainingEdgeThatBecomesTheLastKeepsItsEncoderAndServesViewers` in e2e, and `TestOfTwoEdgesThatStandInOnlyOneGivesWay` in internal/edge.

**Role.** Edge.
