# A recovery ended a rolling upgrade

**Found by** an independent test of the operator's tools.

**How it showed.** One edge had been upgraded when the ledger was lost. The new `kiteline recover` exited with 0, and every older node refused the ledger's format.

**Cause.** A recovery always wrote its own format. With that mended, the first upgraded control node to register would still have raised it, as no older node was listed yet.

**Fix.** The rebuilt ledger gets the highest format that the cell's ledger or any of its superblocks had, if this build can run beside that. An upgrade is finished only once each listed store and each member has registered.

**Options.** Refusing would also refuse a backup of the older format, for which there may be no older binary left.

**Cost.** After such a recovery, new features wait for a store that is listed and absent, until it is removed. A cell of the older format in a service of several was not tried.

**Test.** `TestARecoveryDoesNotEndARollingUpgrade` and `TestAfterARecoveryTheFormatWaitsForTheNodesThatHaveYetToRegister`.

**Role.** Store.
