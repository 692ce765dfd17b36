# A browser that joined a room with dead relays kept its seat

**Found by** reading the promises, and reproduced in a unit test.

**How it showed.** A speaker that cannot connect within 20 s must be `failed`, and give its seat back. With both of the room's relays dead it tried for ever, and an outage times no seat out.

**Cause.** The 20 s were only the sum of two failed handshakes at each relay. An offer to a dead relay is `unavailable`, which did not count, and a room with no relay gets no offer.

**Fix.** The client also counts the time until its first connection. The Go speaker goes by its caller's context, as documented.

**Cost.** Someone who joins during an outage of over 20 s must join again. Those who have been connected keep trying.

**Test.** Two cases in `web/test/failover.js`.

**Role.** Clients.
