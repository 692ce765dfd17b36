# A cell that had lost its uplink freed seats and ended rooms

**Found by** a tester of control.

**How it showed.** With media and signaling cut for 45 s, a lone room was ended. So were two, if a monitor inside the cell called the API.

**Cause.** Control suspected its uplink only if several rooms fell silent, and took any request, or streams that timed out much later, for a sign from outside.

**Fix.** One silent room is enough. Only a request with a room's token is a sign, or streams that closed as the media stopped. An application inside the cell that uses a host's token still counts as one.

**Cost.** If the last speaker of a whole cell vanishes without closing a stream, as a killed encoder does, nothing tells that from a lost uplink. Their room stays open, and is recorded, until another speaker comes or the operator ends it.

**Test.** `TestTheOnlyRoomWaitsForASignFromOutsideToo`, and e2e `TestALostUplinkDoesNotEndTheOnlyRoom` and `TestALostUplinkFreesNoSeatThoughTheOperatorStillAsks`.

**Role.** Control.
