# A refusal of a room as too soon never passed

**Found by** `TestHalfOfAFullRelaysRoomsTurnHostile`, which failed a whole run of the suite with "gave up waiting for the cell to fill", and then 6 runs of 6 on that machine. An independent study of the suite traced it.

**How it showed.** A cell with a very small relay answered its eighth room with "try again in a moment", and went on doing so for ever, although no other room was opening.

**Cause.** `opensTooFast` added a room's own handshakes to those of the rooms before it, and compared the sum with the relays' spare CPU. The earlier rooms' part decays, but the room's own does not.
Where that alone was too much, no wait helped. The test probably passed on slower machines, because control's measured CPU filled another limit first. That was not proven.

**Fix.** A room waits only for the rooms before it, until their remaining handshakes are under half of its own. The test then failed 0 runs of 12.

**Cost.** On such a relay, a room's speakers may take longer to connect than admission aims for. The limit on booked CPU is unchanged.

**Test.** `TestARefusalOfARoomAsTooSoonPassesWithTime`.

**Role.** Control.
