# Real stores that replace all the restored ones pass for ready

**Found by** a tester of the runbooks.

**How it showed.** A cell was recovered from backups, and the real disks then took the place of all three restored ones. Each store's `/readyz` said 200, and old recordings got 503. `kiteline recover --force` brought everything back.

**Cause.** The new catalog was on the restored disks alone. A store that cannot read it does not finish its comparison, and says nothing until it has.

**Fix.** A store that holds such packs fails `/readyz` until it has compared them, and says why. The runbook now says to start the real stores beside the restored ones.

**Cost.** That store is not ready either while the catalog's stores, or the ledger, are only away.

**Test.** `TestAStoreWithMoreSaysSoThoughTheCatalogIsOnNoStore` in `internal/store`.

**Role.** Store.
