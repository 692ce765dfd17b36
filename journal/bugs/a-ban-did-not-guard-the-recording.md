# A banned user could watch the recording, and a live room at an edge that had just started

**Found by** an independent test of the changes to powers, and by reading.

**How it showed.** Half a minute after a private room's end, a banned user's token opened its recording, and they could get a new one. An edge that had just started served them another cell's room until its first list came.

**Cause.** Bans lived only in the seats, which are retired. And an edge took a missing list for an empty one.

**Fix.** The end of a room writes its bans among its participants, which move to the air log of the recording. A ban or an unban in a private room is also saved in the stores before it is acknowledged, as a hand-over is, so a recovery finds it.
An edge admits no token before it has looked up that room's bans, and answers 503 if it cannot. It asks whoever it would ask for the head: the room's cell, its owner, or the ledger and the stores. So it needs nothing that the feed does not.
A lookup is renewed after 10 s and expires after 20, which is less than the 30 s for which an ended room stays in its cell's list. The first version took those for a minute, and kept lookups for 40 s, which could miss a ban from just before the end. That list still brings new bans within 5 s.

| option | why not |
|---|---|
| Keep ended rooms in the lists | A week of rooms at every edge, and none after a recovery. |
| Refuse tokens until the cell's list has come | Control nodes of 0.6.0 have none, and are upgraded last. It does nothing for recordings. |
| Drop the lists, and look up every 2 s | Five times the reads of the ledger. |

**Cost.** The first request for a room waits for one more read, and each watched room with tokens costs one every 10 s at each edge. A private room's ban waits for one write to the stores. One optional field.
Admitting a request took 565, 442 and 500 ns, where it had taken 357, 368 and 314 (`go test ./internal/edge -bench Admitting`, alternately, on busy cores). A whole request costs about 25 µs.
Rooms that ended under an earlier build have no bans on record. A ban cannot be lifted after the end, but a token with no user still admits anyone.
That includes every token that 0.6.0 made. Its nonce is random and nothing was recorded, so no server can tell whose it is. [The upgrade](../../docs/operations/upgrading.md) has a step for that.

**Test.** `TestABanBindsFromAnEdgesFirstRequestAndGuardsTheRecording` in edge, `TestABanOutlastsItsRoom` in control, and `TestABanGuardsTheRecordingOfARoomThatARecoveryEnded` in e2e.

**A gap in that fix,** found by an independent test of it. Only the request saved a verdict in the stores. One that was made in their outage, or by a node of 0.6.0, was missed, so a recovery dropped a ban and revived a lifted one.
A private room's mixer now saves the whole list with its next pack whenever that has changed, and a whole list voids older verdicts. That is up to 40 KB a change. `TestAWholeListOfBansMendsMissedVerdictsInAnyOrder` shows the merging, and the end-to-end test now has such an unban.

**Role.** Edge.
