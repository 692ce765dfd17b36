# An encoder that never connected freed the seat of the client on air

**Found by** a tester of the clients.

**How it showed.** A host was on air. A second encoder with their token posted from behind a firewall, and was stopped. Its `DELETE` freed the seat.

**Cause.** The seat is that of the latest session, whether or not it has connected. Only the relay knows that.

**Fix.** Before a session that took a seat over may leave, control asks the room's relays whose connection they hear in the seat. If that is another's, the seat goes back to the earlier session, and the `DELETE` gets 409.
A tester of this fix freed the seat with two such encoders, so the earlier session is asked about in its turn.

**Cost.** A route on the mesh, and a read of the ledger for each `DELETE`. Such a session's `DELETE` is `unavailable` while a relay does not answer; the seat then times out.

**Test.** `TestTheEndOfASessionThatNeverConnectedLeavesTheSeatToTheClientOnAir` and `TestTheEndsOfTwoSessionsThatNeverConnectedFreeNoSeat` in internal/control, and `TestClientsThatNeverConnectLeaveTheSeatAsItWas` in e2e.

**Role.** Control.
