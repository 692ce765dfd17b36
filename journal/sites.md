# A site is a preference, and reserves nothing

**The rule.** A room that names a site gets the least full relay there, if one is well and has space, and otherwise any relay.
Its admission takes one lane of eight, like any other room's. Rebalancing brings it to its site when there is space, and takes it
away only from a relay that is too full to be on time.

## The problem

A room could ask only for a relay by name. All such wishes may be for one node, so their admission compared and wrote every lane,
and the control nodes took turns. A named relay also covered one node and not a place, and a room never went back to it after a failover.

## The choices

We reasoned about these, and built only the one that is in force.

- **Fence each site, or let it overfill?** Control nodes that do not see each other's admissions may together overfill a site's relay. A key
  for each site would prevent that, but would serialize a popular site's rooms again. The cell's limits are still fenced, so the excess always fits
  elsewhere. A relay is on time up to 1.14 of its size, and beyond that it gives rooms away. Rooms return only up to 1.0, so none goes to and fro.
- **The operator's cap is a promise.** Under `--node-rooms`, a site's room does take every lane once its relay is three quarters full, as all rooms do in a cell that is as full.
- **The standby is not at the site by choice.** A site is often one machine or one zone. The standby follows the usual rule, which spreads one relay's rooms over all the other zones.
- **An unknown site is not refused**, unlike an unknown relay. An application that names its user's city should not fail because that city's relays were removed.
- **A room returns to any relay of its site.** Control cannot know whether a dead relay will come back. So if a site has two, the dead one's rooms go to
  the other as far as they fit, and some are dealt back later. That costs two more connections for each speaker than waiting would.

With a view that missed one admission, 14 of 16 rooms were admitted to a site at the first try, and 0 of 16 to a named relay (`TestASiteDoesNotSerializeAdmission`).
That is a test of the fence, not a measurement of throughput.

A room stays in its cell. One that opened in another cell, because its site was full, never moves to the site.
