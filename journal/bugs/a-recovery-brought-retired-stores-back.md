# A recovery brought retired stores back

**Found by** a tester of the runbooks.

**How it showed.** The control disks were copied, two stores were replaced, and the copies were restored and recovered. The cell served until its next cold start, which waited for the two old stores.

**Cause.** A recovery kept the restored ledger's list of nodes.

**Fix.** If as many stores answer as the latest stamp says that the cell had, the recovery removes the others from the list. If fewer do, it goes by the stamp's roster, which has 16 bits of each store's name.
At first stamps had only the count, and a retired store could not be told from one that was away. With a stamp of an older format, or one that has no space for the roster, the recovery still only names each that the operator may have to remove.

**Cost.** Format: the roster, five bytes for each store. A store that was removed by mistake lists itself again when it starts.

**Test.** `TestARecoveryUnlistsTheStoresThatWereReplaced` and `TestARecoveryWithAStoreAwayUnlistsOneThatWasReplaced` in `internal/recording/recovery`.

**Role.** Store.
