# A stopping edge said that it was ready

**Found by** an independent test of [the restreams' hand-over](a-restream-took-queued-for-delivered.md), as a lead.

**How it showed.** After a SIGTERM with no `--drain-timeout`, `/readyz` answered 200 for as long as a destination held the edge up, which is up to 7.5 s. A balancer sent it new viewers until its port closed.

**Cause.** Readiness knew of drains, and not of a plain stop, which used to be over at once.

**Fix.** The edge is unready from the signal on, and serves whoever still comes. Its heartbeats to other cells go on, since they have no fallback to an edge that is only alive.

**Cost.** A balancer with no such fallback loses a lone edge that much sooner.

**Test.** `TestASignalledEdgeWaitsForADestinationThatIsBehind` in e2e.

**Role.** Edge.
