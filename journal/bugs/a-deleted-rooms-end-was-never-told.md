# A deleted room's end was never told

**Found by** a tester of the clients and the runbooks, by reading.

**How it showed.** A room ended and its recording was deleted while the webhook had not accepted the end. The ledger was lost. The recovery told of every room that had just ended, but not of that one.

**Cause.** A recovery lists the recordings that it finds, and a tombstone has only a hash of the room's id.

**Fix.** If the end is untold at the deletion, the tombstone's pack also has the room's id and the time of its end. A deletion does not wait for the webhook, whose receiver may be the one that asks for it.
At first only control knew that there was a webhook, so a store, which deletes for the retention and finishes the deletions that others began, named no room of which that had accepted nothing. A control node's record now says so.

**Cost.** The id of such a room stays in the stores for good, though nothing of its recording does. A cell with no webhook keeps none.
Format: one more kind of entry, and a flag in a control node's record.

**Test.** `TestTheWebhookIsToldOfARoomThatWasDeletedBeforeItHadHeard` and `TestTheWebhookIsToldOfARoomThatTheRetentionDeleted` in `internal/recording/recovery`.

**Role.** Store.
