# An edge's drain cut its encoders off

**Found by** an independent test of the operator's tools.

**How it showed.** FFmpeg exited within 0.7 s of its edge's drain. One that reconnected lost 0.8 s of speech at each edge of an upgrade.

**Cause.** The drain ended encoders together with the restreams.

**Fix.** A draining edge closes its RTMP port, hands its restreams and viewers over, and exits once its encoders have gone, as a relay does for WHIP.
At first it stopped waiting whenever no other edge was up, which cut encoders off at a last edge's drain, and at the death of the other. Now control refuses to drain a last edge whose heartbeats show encoders.
For a while an edge that had begun to wait also went on after the other's death. An independent test found that the cell then served no viewer, for all of the 40 s that it watched. So the edge again stops once no other is up.

**Options.** A last edge that waited too would leave its cell with no viewers or restreams until the show's end. One that served viewers again while it waited would keep both, but its public port closes as the drain begins. That was not built.

**Cost.** An upgrade waits for the shows on each edge, or for their encoders to be reconnected. On SIGTERM that lasts up to `--drain-timeout`. A SIGTERM stops a last edge at once, and so does a drain within a heartbeat, 500 ms, of its first encoder's connecting. A draining edge cuts its encoders off if the last other edge is listed as down or draining, however briefly.

**Test.** `TestAnEdgesDrainWaitsForItsEncoderAndTheLastEdgesIsRefused` and `TestADrainingEdgeStopsWaitingForItsEncoderOnceItIsTheLast` in e2e.
