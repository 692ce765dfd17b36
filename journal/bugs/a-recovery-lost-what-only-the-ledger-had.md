# A recovery lost undelivered events, rooms' metadata and guests' names

**Found by** a review of the manual against the promise that confirmed data is never lost.

**How it showed.** If the webhook's receiver was down when the ledger was lost, it never got the events that were waiting. It got only an ended `state`, without the room's metadata.
The tracks of a room that the recovery ended had no `speaker_name`, unless the name had come with a user.

**Cause.** All three were only in the ledger.

**Fix.** A mixer saves the names of the seated speakers with each piece of the air log's news, and a recovery reads those in the order of their versions.
Twice a second, the first control node saves in a pack the events that the webhook has not accepted, and any new metadata. A recovery merges each room's entries, and the control nodes post them under their old ids before the `state`.
The entries belong to the room, so they are erased with its recording.

| option | why not |
|---|---|
| Save each change in a pack before it is acknowledged | It adds a write to the stores to every join and mute, which is about 100 ms on S3, for events that are mostly accepted within 200 ms. |
| Have the mixer save the events | It lacks the users' metadata, so a post would differ from its first try. It also saves nothing in a rehearsal. |
| Save every event, and post them all again | Each recovery would send the whole history of every live room. |

**What is left.** An event that the webhook has not accepted is lost if the ledger is lost within about a second of it, or while the stores are down. The `state` stands for it.
So are the saved events of a room whose recording has been deleted, or that ended in its rehearsal, as an independent test showed. They are erased with the recording, since they name its users, and an entry that is no room's is never erased.
A name is lost if its speaker had it for less than a part.

**Cost.** A cell with a webhook writes up to two small packs a second, and reads each changed room's progress once more. Format: a new kind of entry, which older builds pass over and erase with its room.

**Test.** `TestEventsThatTheWebhookHasNotAcceptedOutlastARecovery` in `e2e`, `TestTheStoresGetEachUnsentEventOnceAndHearWhenAllAreAccepted` in `internal/control`, and `TestASpeakerKeepsTheirLastNameThroughARecovery` in `internal/recording/recovery`.

**Role.** Control.
