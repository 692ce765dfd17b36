# Full stores kept two members from starting the ledger

**Found by** an independent test of the operator's tools.

**How it showed.** One member was down, and another program had filled two stores' disks. A second member restarted, and the ledger stayed down. So no recording could be watched, or deleted to make space.

**Cause.** A start without one member needs most stores to save a promise. The file of promises is overwritten in place so that it needs no space, but it was first made at such a start.

**Fix.** A store makes the file once it has written to its ledger, and a member once it votes.

**Cost.** One `stat` a second on each store.

**Test.** `TestStoresWithNoByteFreeLetTwoMembersStartTheLedger` in `e2e`.

**Role.** Ledger.
