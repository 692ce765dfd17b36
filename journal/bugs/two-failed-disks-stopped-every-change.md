# Two failed disks of six stopped every change

**Found by** an independent test of the operator's tools.

**How it showed.** With six stores in three zones, the disks of two turned read-only, or hung. No opening or mute was acknowledged, and a dead mixer's feeds held for good,
although four stores in three zones were well. Killing those two stores ended the outage.

**Cause.** A change is witnessed by two stores in two zones, and a node asked only the same first four that were not down. A store whose disk has failed still sends heartbeats.
The two that were left of the four were in one zone.

**Fix.** A round asks the next store for each that fails, and four more after each 100 ms without a quorum. That is the pause which already let a second round begin.

| weighed | result |
|---|---|
| Ask every store | Each change would sync every store's superblock. |
| Remember who failed, and ask them last | It saves 100 ms a change while disks hang, but needs state and a rule for forgetting it. |
| **Widen the round** | Chosen. A healthy cell asks four stores, as before. |

**Cost.** A change takes 100 ms more while such disks hang. If all stores take over 100 ms to sync, a cell of over four stores asks more of them than it did.

**Test.** `TestOtherStoresWitnessInPlaceOfThoseWhoseDisksFail`.

**Role.** Ledger.
