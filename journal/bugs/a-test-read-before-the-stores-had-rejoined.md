# A test read a recording before the stores had rejoined

**Found by** a full run of `make test`.

**How it showed.** `TestARestoredEtcdOfTheOperatorsIsNotServedWhileTheStoresAreDown` got a 503 for a segment, just after `kiteline recover --vouch`.

**Cause.** The stores serve only once the ledger has been vouched for, and the edge had rejoined a moment before them. A 503 is the right answer then.

**Fix.** The test waits until the stores are ready, and then makes the same checks. It also waits for its etcd, whose certificates the command read half written in one run of 16.

**Cost.** None.

**Role.** Tests.
