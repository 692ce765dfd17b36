# The status takes any node that sends heartbeats for a working one

**Found by** an independent test of the operator's tools.

**How it showed.** A firewall cut both edges from the stores, or from the ledger. Every viewer got 503, and `kiteline status` said that all was well.

**Cause.** Control never learns whether a node is ready.

Nor did it know of a failing S3 bucket, which showed only as late feeds, and so not at all in a cell with no live room.

**Fix.** Each heartbeat says whether its node is ready. The status lists the nodes that are not, and is critical if a role has none that is.
A control node already reads the bucket's shared superblock each second, and writes it if nobody else does. The status is critical once no such round has succeeded for 7 s.
To make the control node unready instead was weighed. A load balancer would then take away the API, through which a mute still works.

**Tests.** `TestTheStatusTellsThatNoEdgeCanServe` and `TestTheStatusTellsOfAFailingBucketWithNoRoom` in internal/control. `TestHeartbeatsSayWhetherTheNodeIsReady` and `TestEveryNodeNoticesABucketThatFails` in internal/node.

**Role.** Operation.
