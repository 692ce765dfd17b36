# A cold start dropped a part whose second disk was old and full

**Found by** a tester of the runbooks, who read it in the code.

**How it showed.** A cell of two stores stopped. Its control disk went back by one part, and one store came back on an old disk that was full. The cell started, and served other bytes for a part that it had announced.

**Cause.** A pack that had one copy and could get no second was [taken never to have been durable](a-cold-start-announced-one-copy.md) once all stores had answered. An old or wiped disk may have had it.

**Fix.** That is concluded only if each store that lacks the pack has stamped the ledger since the room's last commit. Otherwise the cell waits for space, and says so.

**Cost.** Availability: a cell also waits if it stopped within a second of its disks filling, or if a full store had been down. That takes disks with no byte free, since the copy may use `--keep-free`.

**Test.** `TestAColdStartWaitsForSpaceOnAnOldDisk` in `internal/recovery`.

## What is left

A store's disk that was copied after the room's last commit in the ledger, and before the next pack, passes. If it is then filled, all the disks are just as if it had been full when that pack came.
In that case the part must not be announced, and in this one it must. Only waiting is right in both. But then no cell that stopped with full stores would start, and their recordings could not be deleted to make space.
