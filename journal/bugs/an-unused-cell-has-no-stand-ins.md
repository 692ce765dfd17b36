# A cell that has had no room has no stand-ins

**Found by** a third tester of the cells, in [the wait for witnesses](a-short-rollback-forgot-a-plan.md).

**How it shows.** Two of a new cell's three stores are killed, and its relay, mixer and edge run on. `kiteline cell drain` for it is `unavailable`, though the service
then lists it as draining. Format 3 acknowledges it.

**Cause.** The operator's changes of the directory, and a registrar's plans, now wait for the stores or their stand-ins. Those are named only once the cell has had a room.

**Not fixed.** No fix has been tried.

**Test.** `TestACellThatHasHadNoRoomIsDrainedWithoutItsStores` in `e2e`, which is expected to fail.
