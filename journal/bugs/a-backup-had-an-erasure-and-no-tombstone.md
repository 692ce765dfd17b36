# A backup had the erasure of a recording, and not its tombstone

**Found by** a tester of the runbooks.

**How it showed.** A store was drained and copied while recordings were being deleted. After a restore, 3 of 20 rooms were neither recordings nor deleted, and their keys opened second rooms.

**Cause.** A draining store is sent no new packs, and fetches them only once they are settled. Its eraser goes by the ledger, and so was ahead of its tombstones.

**Fix.** A drain ends by stopping the chores, and then fetching every committed pack that belongs on the store. To stop erasing when the drain begins would leave the tombstones that were on their way, and keep deleted bytes through a drain that has to wait.

**Cost.** A drain takes one more audit, of 10 s at most. If that fails, the store says in its log that its folder is no complete backup.

**Test.** `TestADrainEndsWithThePacksThatAreNotSettledYet` in `internal/store`.

**Role.** Store.
