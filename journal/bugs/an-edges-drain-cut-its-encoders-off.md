# An edge's drain cut its encoders off

**Found by** an independent test of the operator's tools.

**How it showed.** FFmpeg exited within 0.7 s of its edge's drain. One that reconnected lost 0.8 s of speech at each edge of an upgrade.

**Cause.** The drain ended encoders together with the restreams.

**Fix.** A draining edge closes its RTMP port. Once its encoders have gone it hands its restreams and viewers over and exits, as a relay does for WHIP.
At first it stopped waiting whenever no other edge was up, which cut encoders off at a last edge's drain, and at the death of the other. Now control refuses to drain a last edge whose heartbeats show encoders.
For a while an edge that had begun to wait also went on after the other's death. An independent test found that the cell then served no viewer, for all of the 40 s that it watched. So the edge again stopped once no other was up, and cut its encoders off.

Now it keeps its public port and its restreams while it waits. If no other edge is up, it registers a new run in the same process, which is up and has no RTMP address. When its last encoder has gone it marks that run as draining, and exits. The first version of that run inherited its process's drain, and so registered without end.

An independent test then found two regressions. A SIGTERM's drain marked each new run too, so a last edge registered 195 times in 20 s, and its restreams sent nothing. It now marks only the run that got the signal.
Each new run also reset the edge's restreams, which lost a second. A sender now moves its record to the new run, and keeps its connection.

**Options.** Control could list draining edges when none is up. But readiness, admission and restreams also go by a node's state, and each would need the same exception. Cancelling the drain would break what its confirmation promised.

**Cost.** An upgrade waits for the shows on each edge, or for their encoders to be reconnected. On SIGTERM that lasts up to `--drain-timeout`, at a last edge too. An edge that stood in [at first stayed listed as up](an-edge-that-stood-in-stayed-up.md).

**Test.** `TestAnEdgesDrainWaitsForItsEncoderAndTheLastEdgesIsRefused` and `TestADrainingEdgeThatBecomesTheLastKeepsItsEncoderAndServesViewers` in e2e. `TestASignalDrainsOnlyTheRunThatGotIt` in internal/node, and `TestAnEdgeThatRegistersAgainKeepsItsConnections` in internal/rtmp/restream.

**Role.** Edge.
