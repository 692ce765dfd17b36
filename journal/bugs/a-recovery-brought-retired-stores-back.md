# A recovery brought retired stores back

**Found by** a tester of the runbooks.

**How it showed.** The control disks were copied, two stores were replaced, and the copies were restored and recovered. The cell served until its next cold start, which waited for the two old stores.

**Cause.** A recovery kept the restored ledger's list of nodes.

**Fix.** If as many stores answer as the latest stamp says that the cell had, the recovery removes the others from the list. If fewer do, it cannot tell a retired store from one that is away, and names each that the operator may have to remove.

**Cost.** None. A store that was removed by mistake lists itself again when it starts.

**Test.** `TestARecoveryUnlistsTheStoresThatWereReplaced` in `internal/recovery`.
