# Real stores that replace all the restored ones pass for ready

**Found by** a tester of the runbooks.

**How it showed.** A cell was recovered from backups, and the real disks then took the place of all three restored ones. Each store's `/readyz` said 200, and old recordings got 503. `kiteline recover --force` brought everything back.

**Cause.** The new catalog was on the restored disks alone. A store that cannot read it does not finish its comparison, and says nothing until it has.

**Open.** No fix was tried. A store could fail `/readyz` while it has findings and cannot read the catalog, but it would then do so too while the catalog's stores are only away. The runbook now says to start the real stores beside the restored ones.

**Test.** `TestAStoreWithMoreSaysSoThoughTheCatalogIsOnNoStore` in `internal/store` is expected to fail.
