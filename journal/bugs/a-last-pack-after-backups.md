# A room's last moment may not come back after a recovery from backups

**Found by** a review of [the fix that makes a recovered head final](a-second-recovery-changed-a-recording.md).

**How it showed.** Three parts were announced, and the backups of all stores had two. A recovery served those. With the real stores back, a second one still served two.

**Cause.** Nothing tells a whole set of backups from the stores, so the first recovery made the head final. The third part is only in a proposal, and no proposal follows a final head.

**Fix.** On disks, heads are final only if a store was away, which is how a pack that was never announced mostly turns up.

**Cost.** A pack that a paused mixer saves after a recovery can lengthen a recording in the next one, as it could before any head was final. The stores then hold just what real ones would after backups, and lost data is the worse of the two.

**Test.** `TestTheRealStoresBringBackALastPackThatAllBackupsLack` in `internal/recording/recovery`.

## What is left

With a store away, or on S3, a last pack still does not come back. With no head made final it does, but `TestASecondRecoveryKeepsWhatTheFirstHasServed` then fails: a plain outage of the stores would lengthen recordings.
To count the pack's copies would not do, since stores copy it once a recovery has listed it. The time at which a store saved it could tell the cases apart, if its clock is right; that was not tried.

Both were closed by [a recovery that only appends](../a-recovery-only-appends.md), which replaces this fix.

**Role.** Store.
