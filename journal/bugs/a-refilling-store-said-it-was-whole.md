# A store that was still refilling said that it had all its packs

**Found by** a tester of the stores, and the audit.

**How it showed.** A store on an empty disk was ready, and showed `kiteline_store_wanting_packs 0`, with 49 of 657 packs. A backup by the runbook lost 47 of a room's 66 segments. Replacing three disks in turn on that sign lost all 48.

**Cause.** The gauge began at 0, was set only at the end of a pass, and counted only the copies that had failed. Readiness did not look at the packs.

**Fix.** An audit first counts all that is missing, committed packs that are not settled yet included, and then copies. So only a pass that found nothing missing gives 0. The gauge is NaN when nothing could be counted. A store is not ready until one pass has found or copied all that any store still has. (At first that took a pass with nothing missing. Under load, with third copies on their way and a starved ledger, the audit then saw a store unready for over 30 s.) The backup runbook checks again just before its drain.

**Cost.** A restarted store is ready a round later, or after its refill: on a real disk, hours. A rolling upgrade waits for that. It serves and saves meanwhile. The alert is now on `!= 0`.

**Test.** `TestAStoreIsNotWholeUntilAnAuditFindsNothingMissing`, and e2e `TestABackupOfARefillingStoreIsWhole`.

A second tester of the stores found that a store with a new name could audit before its mirror listed it, and so want nothing. It now waits for that (`TestANewStoreIsNotWholeBeforeItsMirrorListsIt`).

**Role.** Store.
