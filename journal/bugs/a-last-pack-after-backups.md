# A room's last moment may not come back after a recovery from backups

**Found by** a review of [the fix that makes a recovered head final](a-second-recovery-changed-a-recording.md).

**How it showed.** Three parts were announced, and the backups of all stores had two. A recovery served those. With the real stores back, a second one still served two.

**Cause.** Nothing tells a whole set of backups from the stores, so the first recovery made the head final. The third part is only in a proposal, and no proposal follows a final head.

**Tried.** With no head made final the part comes back, but `TestASecondRecoveryKeepsWhatTheFirstHasServed` fails: a recording that was served as ended grows by a part that was never announced.
To make heads final only when a store was away would narrow this. But a pack that a paused mixer saves late could then lengthen a recording, so that was left. The bug is open.

**Test.** `TestTheRealStoresBringBackALastPackThatAllBackupsLack` in `internal/recovery` is expected to fail.
