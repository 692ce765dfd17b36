# One bad bit in a backup kept deleted recordings on disk

**Found by** a tester of the operator's tools.

**How it showed.** After a restore, the damaged pack stayed on one store, with the sound parts of other rooms. Nothing was ever erased from it, every store wanted it for good, and no store could be removed.

**Cause.** Only a wholly sound pack was copied or erased.

**Fix.** When every store has answered and none is sound, the best copy is saved, and marked as damaged. Erasing needs only a sound table, and keeps the checksums of what it leaves. So deleting the damaged recording mends the pack.

**Cost.** None.

**Test.** `TestAPackWhoseOnlyCopyIsDamagedIsCopiedAndErasedAllTheSame`.

**Role.** Store.
