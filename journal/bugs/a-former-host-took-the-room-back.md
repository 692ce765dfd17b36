# A former host took the room back

**Found by** an independent test of the clients, and a review of the known issues.

**How it showed.** There were three ways, each with a copy of the successor's invitation.

- A named join before the hand-over was refused, but stayed in the seat's list. 25 s later the former host connected under that name, claimed a token and ended the room.
- A join with no name emptied the list, and a named one then counted as the seat's owner. The former host claimed without ever connecting.
- If the successor had no seat, or a client with no name, whoever joined first got the role.

A former host's RTMP encoder also stayed in a guest's seat.

**Cause.** Control inferred at each request who might claim, from records that a refused request could change.

**Fix.** The hand-over [binds the role to one secret](../hand-over.md), or is refused. An edge ends a stream whose key's maker is no longer the host.

**Cost.** A hand-over to an unseated guest of the host is refused until they take a seat, or the operator gives them a token.

**Test.** `TestInEveryOrderOfRequestsARoleGoesToTheClientThatHadTheSeatAndToNoOther`, `TestARoleThatACopyOfTheInvitationCouldTakeIsNotGiven` and `TestAFormerHostWhoSatInAnAbsentGuestsSeatGetsNoLaterRole` in internal/control, and `TestAFormerHostsStreamKeyTakesNoSeat` in e2e.

**Role.** Control.
