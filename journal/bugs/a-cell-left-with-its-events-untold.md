# A cell left its service with events untold

**Found by** a tester of the clients and the runbooks, by reading.

**How it showed.** `kiteline cell remove` said that the cell's nodes could be stopped, while the webhook had not accepted the end of its last room.

**Cause.** The removal looked for live rooms, recordings and keys, and not for events.

**Fix.** It is `unavailable` until the webhook has accepted every room's last event, and the ends of a recovery.

**Cost.** While the receiver is down, a removal waits for up to an hour, or after a recovery until it is back, unless it is forced.

**Test.** `TestACellStaysInItsServiceUntilTheWebhookHasHeardAll` in `internal/control`.

**Role.** Control.
