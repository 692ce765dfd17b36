# A refused WHIP offer made a join and a leave

**Found by** a tester of the clients.

**How it showed.** An offer with only VP9 got 400, and the room's version rose by two. Followers and the webhook were told of a speaker who
never came.

**Cause.** Only the relay parsed the offer, and it takes one only from a speaker who has a seat.

**Fix.** Control parses a WHIP offer with the relay's own parser before the join. The control tests that posted `v=0` as a good offer now
post a real one.

**Cost.** One more parse of each WHIP offer; not measured.

**Test.** `TestARefusedWHIPOfferChangesNothing`.

**Role.** Control.
