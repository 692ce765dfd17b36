# A node said that it was ready before its public port served

**Found by** a tester of security, and a test of drains that once got 503 at its start.

**How it showed.** `/readyz` answered 200, and the next request got 503, "this node is still joining its cell".

**Cause.** A node was ready once it had registered. A control node then waits up to 750 ms for heartbeats before it serves.

**Fix.** A control node or an edge is ready only once its public port has its handler.

**Cost.** None.

**Test.** `TestANodeThatIsReadyServesItsPublicPort` in e2e.

**Role.** Operation.
