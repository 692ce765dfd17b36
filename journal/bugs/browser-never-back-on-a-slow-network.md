# After a change to a slow network, a browser never came back

**Found by** a second tester of the speakers' path.

**How it showed.** With 200 kbit/s up, or 1.9 s for each offer, Chromium made 150 offers in 70 s, used none, and lost its seat.

**Cause.** Two of our own fixes. [A new connection](browser-changes-network.md) was given up after 1.5 s, even while its offer was under way. And both relays' offers, of 25 KB, were [each sent twice](browser-waits-for-a-dead-cell.md), which filled the uplink.

**Fix.** An attempt is never given up while its offer is under way, and then has as long again as the offer took. The standby's offer waits 1.5 s. A bulky request is hedged only if its node is silent, and once in 10 s.

**Cost.** An offer that went out on the old network can hold up the next for its 3 s, unless the browser aborts it.

**Test.** `TestABrowserIsBackAfterAChangeToANarrowNetwork`, `TestABrowserIsBackThoughItsOffersAreSlow` and `TestABrowserJoinsOverANarrowUplink` in e2e.

**Role.** Clients.
