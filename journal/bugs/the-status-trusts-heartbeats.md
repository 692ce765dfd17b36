# The status takes any node that sends heartbeats for a working one

**Found by** an independent test of the operator's tools.

**How it showed.** A firewall cut both edges from the stores, or from the ledger. Every viewer got 503, and `kiteline status` said that all was well.

**Cause.** Control never learns whether a node is ready.

**Not fixed, and not yet tried.** Put readiness in the heartbeat, and judge the roles by it.

**Test.** `TestTheStatusTellsThatNoEdgeCanServe`, which is expected to fail.

**Role.** Operation.
