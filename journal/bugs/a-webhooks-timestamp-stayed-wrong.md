# A webhook's timestamp stayed wrong after the clocks were corrected

**Found by** a tester of the clients and the runbooks, with a skewed wall clock.

**How it showed.** A cell started while its machines were 10 minutes slow. Deliveries were still dated so after the clocks had been set right. Libraries for Standard Webhooks refuse those.

**Cause.** The timestamp was the room clock's, which is never stepped while a feed runs.

**Fix.** It is the node's wall clock. If one node's is wrong, [the others deliver](one-node-stopped-all-webhooks.md).

**Cost.** None.

**Test.** e2e `TestAWebhooksTimestampFollowsTheWallClock`.

**Role.** Control.
