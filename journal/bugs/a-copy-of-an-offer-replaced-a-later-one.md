# A copy of an offer replaced a later one

**Found by** the audit.

**How it showed.** A paused control node held a copy of an offer that another node had answered. The speaker made a new offer, and the node woke before that had connected. The copy got a second, different answer, and the new offer never connected.

**Cause.** A relay knew only the keys of a seat's present connections, so the copy passed for a new offer. The [age of a request](a-held-offer-replaced-a-later-one.md) leaves out its time in a socket.

**Fix.** A relay remembers each speaker's last 16 offers to it, for as long as it carries the room, also across a leave. A copy of one that a later offer has followed gets its first answer, and changes nothing.
A speaker's latest offer still gets a new connection if its own has timed out, since its first answer may never have arrived, and an encoder does not post again after a 201. That connection has the first answer's credentials, so both tries get one answer.

**Cost.** About 100 bytes for each offer, and at most 30 KB for a room.

**Test.** `TestACopyOfAReplacedOfferGetsItsAnswerAndChangesNothing` and the two after it in `internal/relay`.

## What is left

An offer whose only try was held has a key that the relay has never seen, and an age that leaves out the pause. So the relay gets the very same messages as when the client has made the two offers in the other order,
and then the second must replace the first. To tell them apart, clients would have to number their offers, or a seat would have to keep several connections pending.

**Fix.** The second: an offer displaces nothing. A seat keeps up to 16 connections pending, and one takes the seat only by finishing DTLS. Nobody uses a held offer's answer, so it expires. Numbers would have left out every client that sends none.
A connection that finishes closes those that were offered before it, so an old client's slow handshake cannot take the seat back. A loop that is full of pending connections first closes the seat's own, as before.

**Test.** `TestAnOfferWhoseOnlyTryWasHeldLeavesALaterOneAlone` and the two after it.

**Role.** Relay.
