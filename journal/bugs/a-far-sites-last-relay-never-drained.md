# A far site's last relay went on taking rooms in its drain

**Found by** a developer, on giving a bound to the expected failure of that drain.

**How it showed.** The draining relay took the next room's offer, so at a busy site it would never have stopped.

**Cause.** The last relay of a cell takes rooms while it drains, since nobody else can. A far site had the same rule, though its speakers can use the cell's own relays.

**Fix.** A draining relay gets no new leaf. It still waits for the speakers that it has.

**Options.** Dropping its leaves would end the drain at once, but its speakers have no standby, and would lose seconds of speech. A relay of another site cannot be their standby, since a relay finds its part in a room by its own site.

**Cost.** New rooms' speakers there cross the ocean until the relay is back.

**Test.** `TestTheOnlyRelayOfAFarSiteCanBeDrained` in internal/control/placement.

**Role.** Control.
