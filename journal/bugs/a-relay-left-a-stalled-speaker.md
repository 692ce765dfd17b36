# A relay let a room go while a stalled link held speech for it

**Found by** an independent check of clients' histories, as a lead: one room of four lost all that its guest had sent to the standby in a stall. The lab's stalls then showed it in three rooms of 24. Each one's standby had been rebalanced during the stall.

**Cause.** A relay let a lost room go after 2 s, by when speakers should have moved. One whose link has stalled hears of no move. That the lead had this cause is an inference, as its runs left no record.

**Fix,** since [replaced](../lost-rooms.md). The room lingers for up to 30 s while a connection is silent and its speaker has not been seen at the other relay. Nodes hear of a lost room for 34 s, and not 4, so it obeys mutes meanwhile. It copies nothing from the other relay until media comes.

| weighed | why not |
|---|---|
| Always linger | Every drain would take 30 s. |
| No rebalancing while a speaker is silent | Drains and failovers take posts too. |

**Cost.** A drain waits up to 30 s for a speaker who fell silent in mid-stream. It does not wait for one who was muted or sent nothing.

**Test.** `go test ./internal/relay -run LosesARoomWaits`, and `scenarios/stalls.yaml`.

**Role.** Relay.
