# One room's burst held up every kick

**Found by** an independent test of the core, in the fix for [dropped events](a-burst-dropped-webhook-events.md).

**How it showed.** One host sent 90 changes of the largest metadata to each node at once. A kick in another room then took 3.4 s, and nearly all of the burst was `unavailable`.

**Cause.** A round's size was checked only between rooms, and with the outbox this room's came to 3.8 MB. gRPC refuses that with another code than etcd does, which the ledger's client took for a passing failure. So the same round was repeated until its deadline.

**Fix.** A round takes a room's requests only up to an eighth of a transaction, and leaves the rest for the next. The client reports gRPC's refusal of an oversized transaction as invalid. The kick now takes 0.02 s.

**Cost.** A room with over 8 requests in one round is encoded once more for each 8.

**Test.** `TestOneRoomsBurstOfLargeChangesHoldsUpNoOtherRoom` in control, and `TestATransactionThatIsFarTooLargeIsInvalid` in the ledger.

**Role.** Control.
