# An unmute that no relay has heard of is acknowledged (open)

**Found by** the audit.

**How it showed.** In `outage-random`, at seed 4202, all control nodes could hear the other nodes and not send to them, for 15 s. A guest was unmuted in that time, and was missing from the recording until it ended.

**Cause.** A change is acknowledged once it is in the ledger, and a relay drops the media of those whom it last saw off the air.

**Attempt.** None yet. Control could answer `unavailable` to an unmute or a join while both of the room's relays report that they have lost the ledger. That leaves the moment before they notice.

**Cost.** None.

**Test.** e2e `TestAnAcknowledgedUnmuteTakesEffectThoughTheRelayHasLostTheLedger`, expected to fail.
