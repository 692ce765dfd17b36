# A room that was deleted during a backup came back with unreadable segments

**Found by** an independent test of the operator's tools, once. That run's disks were not kept.

**How it showed.** The recovery reported nothing, and listed the room. A test that erases one of a room's packs, and saves no tombstone, shows the same.

**Cause.** The recovery counted a part as held if its pack's table was readable, and an erased pack's is. A backup can have erased packs without the tombstone: with over three stores, if the tombstone's homes were copied first, or if a drained store's last audit fails, or fetches a pack that another store has just erased. Which of those happened is not known.

**Fix.** The recovery notes which parts the tables list, and looks at each that a head has and they lack. If no copy has it, and an erased entry is in its very place, the room was deleted, and stays so. If its pack is empty, the part counts as lost, so the recovery names the room and asks for `--force`.

**Options.** An empty pack could count as a deletion too. But void packs are emptied as well, and a wrong guess would erase a recording.

**Cost.** One bit of memory for each part during a recovery.

**Test.** `TestARoomThatABackupHasHalfErasedStaysDeleted` and `TestARecordingWithAnEmptiedPackDoesNotPassForWhole` in internal/recording/recovery.

**Role.** Store.
