# The lists showed rooms as live after their end

**Found by** the audit and a tester of control.

**How it showed.** After a pause of a control node or of the ledger's leader, `GET /v1/rooms` had rooms whose end had been acknowledged.
`GET /v1/recordings` called them live, and called a new room ended.

**Cause.** The lists came from the node's mirror. One waited for the last admission only, and the others for nothing.

**Fix.** Before it lists rooms, recordings, nodes or capacity, a node writes an empty key that its mirror follows, and waits for that
revision. WHIP's `GET` and `PATCH` read the ledger. Two routes still take the mirror's word, and only to go on: an offer, which the relay
checks again, and a new signaling stream, which then tells every later event.

**Cost.** Each list is a write. Without the ledger, the lists of nodes and capacity now get 503; `/metrics` still has what the node
believes.

**Test.** `TestAListShowsNoRoomWhoseEndWasAcknowledged` and `TestNoListShowsAnEndedRoomAsLiveAfterAnElection` in e2e, and
`TestANodeWhoseMirrorIsBehindAnswersNoReadFromIt`.

**Role.** Control.
