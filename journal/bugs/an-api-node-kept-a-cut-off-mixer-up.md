# An API node kept a mixer up that no member could reach

**Found by** an independent test of the core.

**How it showed.** A mixer was cut from the three members, and still reached an API node. It stayed `up` with its rooms, whose feeds stood still for all 30 s of the cut. A relay that was cut so still got new rooms.

**Cause.** A node is down only if every control node in touch misses it, since one that hears it can judge it by its reports. The API node saw that the mixer had lost the ledger, but an API node records no verdict.

**Fix.** Only the control nodes that record verdicts have a say. Passing an API node's verdicts on was the other way, and needs a new message. The same cut now holds the feed for 1.1 s.

**Cost.** A fault of all members' hearing is no longer outvoted by API nodes, just as in a cell that has none.

**Test.** `TestAMixerThatOnlyAnAPINodeHearsIsDown`.

**Role.** Control.
