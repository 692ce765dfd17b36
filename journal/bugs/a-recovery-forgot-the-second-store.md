# A recovery forgot the second store

**Found by** a tester of the runbooks.

**How it showed.** A cell of two stores lost its ledger while one was down. After the recovery it announced segments that were on one disk, and they were lost with that.

**Cause.** A recovery listed only the stores that answered, and a cell that lists one store keeps one copy.

**Fix.** A store's stamp names one other store. A recovery that reads only one lists that other too, as down. Two are enough to make every pack need two copies. A made-up name would have been simpler, but the real store could then not vouch for the ledger.

The new catalog was still on one disk, and a tester lost it with that. So a recovery from one store of several now needs `--force`. A stamp from before format 4 names no other, and then not even that helps, unless a restored ledger lists one.

If a forced recovery's one disk was then lost, no recording was served, and `kiteline recover` had nothing to recover. With `--force` it now rebuilds a catalog that every store says it lacks.

**Cost.** Availability: such a cell needs a second store, if only an empty one. If forced, it saves nothing until one is up. Format: that name and address, in a stamp.

**Test.** `TestARecoveryFromOneStoreOfTwoListsBoth`, `TestACatalogThatIsOnNoStoreIsRebuiltByForce` and `TestARecoveryFromOneStoreOfTwoNeedsForce` in `internal/recording/recovery`.

**Role.** Store.
