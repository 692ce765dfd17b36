# Stores that were restored under a living ledger were never whole

**Found by** an independent test of the operator's tools.

**How it showed.** All stores came back from a backup, and one show was newer than that. They wanted its 8 packs for ever, so no backup could start and no store could be removed. `recover` said that the ledger matched the stores, even with `--force`.

**Cause.** On disks, the only loss that `recover` looked for was that of the catalog's root.

**Fix.** Before it calls a ledger sound, `recover` lists every pack range on every store, and looks for a kept pack that none has. With `--force` it then rebuilds the ledger. A store's log names the command.
At first it did not look if any listed store was absent, so a second test, which restored two stores under new names, met the same dead end. Now it declines only for an absent store that is not down.
The rebuilt ledger then waited at its start for the two old names. So a forced recovery that has two stores, and lacks two or more, unlists those, as the loss of the ledger would.

At first the stores still counted as ready meanwhile, because one lost pack would otherwise stop every rolling restart. But the runbooks give up the next disk on that word, and that may be the disk with the pack.
So a pack's homes are now unready while no store lists it, as on S3, and `/readyz` names both ways out. A pack that is damaged on every store does not count, since nothing would end that.

**Options.** The stores could note the loss in the ledger, as on S3. But each knows only its share of a range, and a note that outlived the loss would let `recover` end the rooms of a sound cell.

**Cost.** `recover` on a sound cell lists each store before it declines.

**Test.** `TestALedgerThatHasOutlivedSomePacksIsRebuiltByForce` and `TestLostPacksAreGivenUpWithoutAStoreThatIsDownButNotWithoutOneThatIsUp` and `TestAForcedRecoveryLeavesNoAbsentStoresForWhichItsLedgerWouldWait` in internal/recording/recovery, and `TestAStoreIsUnreadyWhileOneOfItsPacksIsOnNoStore` in internal/store, which replaces a test that demanded the opposite.

**Role.** Store.
