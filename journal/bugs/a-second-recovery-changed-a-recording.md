# A second recovery changed a recording that the first had served

**Found by** a tester of the runbooks.

**How it showed.** In an outage of the stores, two mixers in turn saved the same parts to one store each, and committed none. A recovery without the second store served the first mixer's. A later one, with all stores, served the second mixer's, with other bytes, and nine more after the end.

**Cause.** A recovery follows the latest proposal even past a head that has ended, since a forced one may have lacked announced parts. It checked neither that the earlier one could have lacked any, nor that the proposal continues the head.

**Fix.** A recovery that was not forced, and had enough stores, gives each head an epoch that no mixer reaches, so no proposal follows it. After any other, a proposal must have the same bytes for the head's last part.
A checkpoint that goes further still wins, since it proves that those parts were announced.

**Cost.** Four bytes for each recovered recording. It [kept a last pack from coming back after backups](a-last-pack-after-backups.md), so on disks heads are now final only if a store was away. Format: that epoch.

**Test.** `TestASecondRecoveryKeepsWhatTheFirstHasServed` in `internal/recording/recovery`.

**Role.** Store.
