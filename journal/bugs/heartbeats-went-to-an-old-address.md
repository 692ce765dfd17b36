# Heartbeats went to a control node's old address for ever

**Found by** restarting control nodes that have DNS names at new addresses, with DNS 5 s behind.

**How it showed.** Every other node was listed as down, no room opened and no kick was taken, while `/readyz` said 200.

**Cause.** A sender looked the name up once for each run of a control node, at the moment when DNS was most likely to be stale, and again only after an error. UDP to a silent
address has none. Two more of the kind turned up by reading: the mesh kept up to 64 idle connections to the old address, each of which cost a request its whole timeout, and a relay
looked its own name up once, and then gave speakers its last run's address.

**Fix.** Package `dial` closes a connection once its name no longer has its address. Heartbeats and all of the mesh use it: the clock, trunks, stores and other cells. A relay keeps looking up its own name.
Raft and the ledger's clients already dialled again after about a second of silence, and are unchanged.

| option | why not |
|---|---|
| Control acknowledges heartbeats. | It mends only heartbeats, and doubles their number. |
| TCP keepalives. | They miss UDP, and an old address that another node of the cell has taken. |
| Nodes write their IP address in their records. | A node cannot know the address that others must use, behind NAT or a load balancer. |

A control node is not ready while it hears fewer nodes than it misses, where a node counts as missed only if its very run answers a request. Counting all silent nodes would have made the
first node of a stopped cell unready.

**Cost.** One lookup every 2 s for each name that a process has connections to, and none for IP addresses. Not measured.

**Test.** `TestACellFollowsAllItsNodesToNewAddresses` and `TestAControlNodeIsNotReadyWhileItMissesTheHeartbeatsOfRunningNodes` in `e2e`, and that of `internal/sys/dial`.

**Role.** Control.
