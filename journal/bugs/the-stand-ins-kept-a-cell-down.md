# The stand-ins kept a cell down for the loss of one node or one zone

The stand-ins went with format 6: [only the stores witness](../only-the-stores-witness.md).

**Found by** a second tester of the cells, in [the stand-ins](a-rollback-in-an-outage-undid-a-kick.md).

**How it showed.** Two edges, two relays and two mixers were stopped a second apart. The last did not come back, and the cell waited for it. A cell with those nodes in two zones
waited too, after a power cut that the first zone did not survive.

**Cause.** The stand-ins shrank with each stop, to the last node alone. And five of them in two zones are three and two.

**Fix.** They are the most nodes, up to five, of which no role, zone or machine has more than half. A machine is an advertised host. They are never replaced by a list in which one of those has gained the majority,
unless one of them was removed. Only the choice has changed, so what they prove has not. We did not shrink them after a delay, which a slow stop would outlast.

**Cost.** Availability while the stores are down, when a change needs three of four stand-ins, or both of two. If all the relays, mixers and edges that are up then are of one role, or in one zone or machine of several, a change is made
but answered `unavailable`. A zone that is gone for good keeps its half of the stand-ins until its nodes are removed.

**Test.** `TestACellThatWasStoppedInOrderStartsWithoutItsLastNode` and `TestACellStartsWithoutEitherOfTwoZones` in `e2e`, and internal/ledger/standins_test.go.

**Role.** Ledger.
