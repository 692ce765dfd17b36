# A recovery from a backup had the relays erase the only copy of some speech

**Found by** an independent test of the operator's tools.

**How it showed.** The stores went down in a show, and 15 s later the ledger was lost. The cell was recovered from a backup that was older than the show, and again when the stores turned up. The feed came back, but 12.4 s of each speaker were in no track.

**Cause.** A store treated a room of which it had no record like one that was deleted. It acknowledged the upload and saved nothing, and the relay let go.

**Fix.** If the relay brings an attestation, and no deletion is on record, the store begins a recording that has ended and has no feed. Its tracks have what the attestation proves. A later recovery joins them to the feed.
The recording is private. At first it had the stores' retention, and an independent test of the fix found that its expiry then deleted the real recording too, whose own retention was ten years.
So an attestation now carries the room's retention. With one from an older relay, the recording is kept for 100 years.

To refuse the upload would keep the speech too. But if the stores never turned up, no relay could drain, and nobody could fetch or delete it.

**Cost.** Such a room's id is used, and it is listed among the recordings. To delete it deletes the whole room, also a feed that turns up later. A relay that has no attestation, since it had no overdue media or was cut off from the ledger, still lets go unless another has handed in first.

**Test.** `TestAttestedSpeechOfARoomThatTheCellHasLostIsSavedUntilItIsDeleted` and `TestARoomThatTheCellHasLostExpiresNoSoonerThanItsOwnRetention`.

**Role.** Store.
