# Packs that were copied into a running store went unnoticed

**Found by** an independent test of the operator's tools.

**How it showed.** The copy of a backup was interrupted, and a recovery brought one show back empty. The operator then copied the rest into the running store's folder. The store stayed ready, and a second `kiteline recover` said that there was nothing to recover. With a restart of the store, it brought the show back.

**Cause.** A store with a disk compared it with the rebuilt ledger once in each process. Only on S3 was that repeated.

**Fix.** Both use one chore, which repeats every 10 s, and takes at most a hundredth of the time.

**Cost.** Each store of a cell that has ever been recovered lists its pack ranges that often.

**Test.** `TestARunningStoreNoticesPacksThatAreCopiedInAfterARecovery` in internal/store.

**Role.** Store.
