# Hanging webhook posts delayed other rooms

**Found by** an independent test of the API.

**How it showed.** While 320 rooms' posts hung, another room's event came after 8 s.

**Cause.** At most 300 deliveries were in flight, and 64 lists of problems.

**Fix.** Starts are paced at 300 a tick, rooms without failures first. Only the number of rooms bounds those in flight.

**Cost.** A receiver that hangs holds up to two connections for each room.

**Test.** `TestAnyNumberOfHangingPostsLeavesAPlaceForAnotherRoom`.

**After a recovery.** An independent test of the operator's tools found the same in the loop that tells of a recovery's ends: it waited for each hundred rooms, so 16 hanging posts made others 45 s late.
That loop now starts each room by itself, and shares the other's backoff, which also obeys a 410. `TestAHangingPostDelaysNoOtherRoomsEndAfterARecovery` shows it.

**Role.** Control.
