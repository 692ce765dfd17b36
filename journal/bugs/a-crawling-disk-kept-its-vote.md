# A crawling control disk kept its vote (fixed in part)

**Found by** an independent test of the fixes to control.

**How it showed.** One follower's syncs took 2.5 or 4 s, and the other follower was restarted. No change was acknowledged until the disk was mended, though two sound members ran.

**Cause.** A member was silent only while one write had been pending for 3 s. It answered between two such writes, so it never lost its vote, and the others needed it to admit the restarted one.

**Fix.** It stays silent until a write ends within 3 s.

**Still open** for syncs of under 3 s. A lower limit would silence all three members on a shared slow disk, which they now serve through. A limit relative to the other members was weighed, and not built. If a sound member then died for good, the ledger would need a cold start of some 130 syncs on the crawling disk, where now it goes on slowly.

**Cost.** After one long write a member is silent for one more probe. If every sync of two members takes over 3 s, both stay silent.

**Test.** `TestADiskWhoseWritesAllHangIsSilentBetweenThem`, and `TestARestartBesideACrawlingDiskHoldsNoFeedForOver3s` in e2e, which is expected to fail.

**Role.** Ledger.
