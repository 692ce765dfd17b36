# One event that was not queued cost the webhook all those that were

**Found by** an independent test of the operator's tools.

**How it showed.** With the receiver down, one event was made under 0.6.0, and 100 after the upgrade. The receiver then got one `state`, and no event.

**Cause.** The outbox was read only up to a gap. At a gap the present state was posted, which made all of the outbox obsolete.

**Fix.** A change first queues what the outbox lacks and the room's history still has, so up to 64 such events are not lost at all. Past a real gap the queued events are posted, and then the state. A key in the ledger says that it is owed, so another node or a later try posts it.
Posting the state at the gap would have been simpler, but only the present state exists, and older events would then follow it.

**Cost.** One more key is read for each room that is due. That was not timed.

**Test.** `TestEventsThatWereNotQueuedCostNoneThatWere`.

**Role.** Control.
