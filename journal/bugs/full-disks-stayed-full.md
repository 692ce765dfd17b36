# Full disks stayed full

**Found by** an independent test of the stores.

**How it showed.** With no inode free, 129 deletions succeeded and all others failed for good. A show that ended on full disks never expired. Fifty rooms with much metadata stopped every room's own retention.

**Cause.** Each tombstone kept an inode of the reserve, while a shared pack frees its own only when all its rooms are deleted. The retention saw only closed feeds, and a feed needs space to close. A catalog pack of over 512 KB counted as media, and a failed move ended the round before its expiries.

**Fix.** Packs without media for which no inode is left share one file, which is replaced whole. They get their own files once there is space. A pack's priority follows from its entries alone, and a quarter of the reserve is closed to the catalog and open to tombstones.
A stalled feed whose room has ended is dated in the ledger by the first store that sees it, and expires from then. Expiries run whether or not a move has failed.
The same tester suspected that late media, which brings an old head back from the catalog, holds up the retention of all later recordings. It did, and such a head now counts as covered.

**Options.** A larger reserve only moves the limit, since 4,000 rooms may share packs. A hard link takes an inode on tmpfs. A log that is appended to would need its own framing and erasure, where a zip file that is renamed into place needs neither. The room's own time of ending could not date the feed, since no store may have seen that clock.

**Cost.** While inodes are lacking, each deletion rewrites the shared file, and an older build does not read it, so free inodes before going back to one. Each listing of a pack range takes one more `stat`, and a pack of over 512 KB has its table parsed twice. Neither was measured.

**Test.** e2e `TestADiskWithNoInodeTakesAnyNumberOfTombstones` and `TestAFullDiskTakesALargeCatalogAndStillHasSpaceForTombstones`. In internal/store, `TestAShowExpiresThoughItsFeedCannotClose`, `TestARecordingExpiresThoughNoHeadCanMoveToTheCatalog` and `TestLateMediaOfAnOldRoomHoldsUpNoOtherRecording`.

**Role.** Store.
