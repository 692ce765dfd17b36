# A cell that has had no room had no stand-ins

The stand-ins went with format 6: [only the stores witness](../only-the-stores-witness.md).

**Found by** a third tester of the cells, in [the wait for witnesses](a-short-rollback-forgot-a-plan.md).

**How it showed.** Two of a new cell's three stores are killed, and its relay, mixer and edge run on. `kiteline cell drain` for it is `unavailable`, though the service
then lists it as draining. Format 3 acknowledges it.

**Cause.** The operator's changes of the directory, and a registrar's plans, now wait for the stores or their stand-ins. Those were named only once the cell had had a room.

**Fix.** They are also named once the cell has a peer. That cannot be left until a change needs them: the first list counts only when the stores have stamped past it.

A lone cell with no room still has none, which was a known issue. Its nodes are still being set up,
and each cold start would wait for their folders, as would the doubt that its first store raises. That seemed worse than one `unavailable` from a cell that can open no room without its stores in any case, so no attempt was made.

**Also.** The first change names them before it calls its witnesses. With most of them silent and still listed as up, that held it for 3 to 6 s, though the stores answered. It now stops waiting when a node is marked down, which takes about a second. A fixed second was tried first, and on slow disks left a cell with no stand-ins when its stores died.
And a change of the directory used up that one try while there was nothing to name, so that the first room had none.

That the list is rewritten when a stand-in restarts is no bug. It takes two small writes each way, and is what lets the cell start without a node that stays away.

**Cost.** A cold start of a cell that has a peer needs most of its stand-ins, as that of a cell with rooms does.

**Test.** `TestACellThatHasHadNoRoomIsDrainedWithoutItsStores` in `e2e`, `TestACellThatHasHadNoRoomGetsStandIns` in `internal/ledger`, and `TestSilentStandInsHoldUpNoFirstChange` in `internal/node`.

**Role.** Ledger.
