# A store that was wiped while it ran said that it was whole

**Found by** an independent test of the stores.

**How it showed.** With none of its 18 packs, the store was ready and wanted nothing. It never refilled, and every write failed until a restart.

**Cause.** Only the scrubber called for a second audit of old packs, and it gave up at the first folder that it could not list. Only a start made the folders. A store that had once caught up counted as that for good.

**Fix.** Each audit first checks that `packs/` is the folder that was opened. If not, it forgets what it had found and makes the folders again. The scrubber hands what it cannot list to the audit, and goes on. Readiness follows the last audit: a store is unready if that could not list the disk, or left a pack that another store may have.

**Options.** Mending the scrubber alone is too slow, as a pass can take a day. Exiting would leave the refill to a supervisor.

**Cost.** Three `stat` calls a second. A store that lacks a pack and cannot fetch it is unready until it can.

**Test.** `TestAStoreThatIsWipedWhileItRunsSaysSoAndRefills` in internal/store.

**Role.** Store.
