# A cold start dropped a part whose second disk was old and full

**Found by** a tester of the runbooks, who read it in the code.

**How it showed.** A cell of two stores stopped. Its control disk went back by one part, and one store came back on an old disk that was full. The cell started, and served other bytes for a part that it had announced.

**Cause.** A pack that had one copy and could get no second was [taken never to have been durable](a-cold-start-announced-one-copy.md) once all stores had answered. An old or wiped disk may have had it.

**Fix.** It is never concluded. The cell waits until the pack has a second copy, and says so at every node's `/readyz`. That copy may use `--keep-free` and a quarter of the store's reserve, so that a cell with full stores still starts, and its recordings can be deleted.

At first the cell waited only if a store that lacked the pack had not stamped the ledger since the room's last commit. A disk that was copied just after that commit passed. If it is then filled, all the disks are
just as if it had been full when the pack came. In that case the part need not be announced, and in this one it must, so only a second copy or a wait is right in both.

The wait was at first reported as one for the stores' vouchers, which were asked for again at each try. An operator might have wiped two sound stores for it.

**Cost.** Availability: if the held feeds' last packs are over 8 MB or about 60 files, and no second store has a byte free, the cell waits for space or for another store. Until the reserve is refilled, it takes half as many tombstones.

**Test.** `TestAColdStartWaitsForSpaceOnAnOldDisk` and `TestAColdStartWaitsForSpaceOnADiskThatIsOnePartOld` in `internal/recording/recovery`, and `TestACellThatStopsWithFullStoresStarts` in `e2e`.

**Role.** Ledger.
