# The catalog of an abandoned recovery outranked the real head

**Found by** a tester of the runbooks.

**How it showed.** A recovery followed the proposal of a part that was never committed, saved its catalog, and was killed. The real control disks were put back, and the feed ended with another part under that number.
A later recovery took the abandoned head, whose pack had been collected. The announced segment was answered 503 for good.

**Cause.** Every head in any version of the catalog passed for a committed one.

**Fix.** A recovery's heads bear its lineage. A later one passes over those whose lineage no stamp and no ledger has reached, since nothing was served under it.
Of the others it takes only the last recovery's, which has already judged the earlier ones.

**Cost.** Format: the lineage in the label of a recovery's head. The catalog of a recovery that an older format abandoned still counts.

**Test.** `TestTheCatalogOfARecoveryThatTookNoEffectIsIgnored` in `internal/recording/recovery`.

**Role.** Store.
