# One control node that could not reach the receiver stopped all webhooks

**Found by** a tester of the clients and the runbooks.

**How it showed.** The first control node alone was cut off from the receiver. Nothing was delivered in 90 s, although two nodes reached it. An hour after a room's end, its events would have been dropped.

**Cause.** Only the first node delivered, and it stayed first however often it failed.

**Fix.** The others watch how far each room has been told, and deliver one that has stood behind for 10 s. So they do with the rooms that a recovery has ended.
Each delivery starts at what the receiver has accepted, so two at once can repeat events, and cannot skip one.

**Cost.** Each other node reads `told/ROOM` up to twice in 10 s for a room that changes. A receiver that is down gets the retries of every node. While the first is cut off, events come 10 s late.

**Test.** e2e `TestTheWebhookGoesOnWhenTheFirstNodeCannotReachIt`.

**Role.** Control.
