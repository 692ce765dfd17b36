# A zone that was cut off marked all other nodes down when it came back

**Found by** the first small run of `zone.yaml`. The cut itself cost one failover. Its healing held seat changes for 3 s and stalled 250 viewers.

**Cause.** A control node that hears no other waits longer, and defers to the larger side. But this zone had two members and an API node, which agreed with each other that the 15 nodes outside had died.
They tried to record that for 20 s. The records had not changed, so when the cut healed their transaction passed its compares. Every healthy store, relay and mixer was then down for the 3 s that a recovery takes.

**Fix.** A control node that has lost the ledger, and hears at most half of the cell, judges nobody. It counts each node's silence only from the end of that state, because the ledger may answer before the next heartbeats come.
It could have recorded nothing in that time, so no failover is later for it, unless most of the cell really dies together with the ledger's leader. That verdict now comes 1.5 s after the election.

**Test.** `TestAZoneThatIsCutOffWithTwoControlNodesAccusesNobody`.

**Role.** Control.
