# A recovery that outlasted its ledger stopped the repair of new packs on the real one

**Found by** a tester of the operator's tools.

**How it showed.** The real control disks came back while `kiteline recover` was reading packs. The command failed, and the cell looked well. But nothing that the running mixer
saved afterwards was ever copied, and replacing the stores' disks in turn lost 17 of 17 segments.

**Cause.** The command followed the addresses to the other ledger, and closed its writers with no compare.

**Fix.** Every recovery begins with a halt, whose objection holds a random name. Each of its writes compares that.

**Cost.** None.

**Test.** `TestARecoveryThatOutlastsItsLedgerChangesNothing` in `internal/recording/recovery`.

**Role.** Store.
