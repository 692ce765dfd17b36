# A copy of an offer replaced a later one

**Found by** the audit.

**How it showed.** A paused control node held a copy of an offer that another node had answered. The speaker made a new offer, and the node woke before that had connected. The copy got a second, different answer, and the new offer never connected.

**Cause.** A relay knew only the keys of a seat's present connections, so the copy passed for a new offer. The [age of a request](a-held-offer-replaced-a-later-one.md) leaves out its time in a socket.

**Fix.** A relay remembers each speaker's last 16 offers to it, for as long as it carries the room, also across a leave. A copy of one that a later offer has followed gets its first answer, and changes nothing.
A speaker's latest offer still gets a new connection if its own has timed out, since its first answer may never have arrived, and an encoder does not post again after a 201.

**Cost.** About 100 bytes for each offer, and at most 30 KB for a room.

**Test.** `TestACopyOfAReplacedOfferGetsItsAnswerAndChangesNothing` and the one after it in `internal/relay`.
