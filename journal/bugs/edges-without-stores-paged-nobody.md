# Edges that could not reach the stores paged nobody

**Found by** an independent test of recent fixes, on a real cell.

**How it showed.** Both edges were cut from the stores and answered 503 for 200 s. All nodes were up, and no page was pending.

**Cause.** No metric had an edge's readiness.

**Fix.** `kiteline_edge_ready` has it, and `KitelineNoEdgeIsReady` pages when no edge of a cell has been ready for 30 s. In the same case it fired at 36 s. Unlike `KitelineEdgesFail` it needs no requests, which a load balancer keeps from unready edges.

**Cost.** An outage of the ledger or of all stores pages twice. Edges of 0.6.0 lack the metric, so the rule does not count them.

**Test.** `go run ./scripts/e2e -run 'EveryOutage|EveryMetric'`.

**Role.** Operation.
