# Can an acknowledged pack or change be in one zone?

An independent check of [the quorums by zone](../zones.md), by reading and by a test of random histories. **It found no such case** where the cell's quorum demands two zones.

| what was read | verdict |
|---|---|
| A pack's write | The writer counts the zones of the stores that have answered, over all its tries, by the ledger's list. No state of health lowers the demand. |
| A change's witnesses | Up to four stores are asked, one from each zone in turn, and the answers must span two zones. A store answers only to its own name. |
| Shedding a surplus copy | A store that is present has a home in its own zone, or three homes in three others, so it never yields to one zone. |
| The changed tests | The store's test cell only gained zones. The lab counts the stores of one zone's fault as one, as the scenarios define it. Neither is weaker. |

`TestNoHistoryOfFaultsLeavesAnAcknowledgedPackInOneZone` silences, marks down and fills random stores in six layouts, and checks every pack after each write and each audit. It passes, and fails if the quorum ignores zones.

Two cases are in one zone by design, and the manual says so: a cell whose second zone has a single store, and packs from before the stores had their present zones, until their audits.
Not tried: a writer whose mirror is behind a store's change of zone, and the witnesses with real processes.
