# On S3, a store deleted announced segments after the control disks were restored

**Found by** a tester of the stores.

**How it showed.** After a restore of the control disks, the store deleted 26 of the bucket's 33 objects, and an ended recording kept 2 of its 16 segments.
It took a store that had been down at the backup, or a bucket that was slow at the start.

**Cause.** The bucket's stamp was the only guard. Only a running store wrote it, so it could be older than the backup. A read of it that failed or
took over 500 ms counted as no objection, and the store then overwrote it.

**Fix.** A ledger is [in doubt](a-restored-ledger-was-served.md) after every cold start, until a control node has read the bucket's stamps and found their marks. Every node that
writes to the bucket also stamps it each second, and only with the mark of a ledger that was vouched for.

**Cost.** One PUT a second for each control node and mixer. A cold start waits for S3, which must answer within 2 s.

**Test.** `TestAStoreThatWasDownAtTheBackupDeletesNothingFromS3`, `TestAStoreThatWasPausedAtTheBackupDeletesNothingFromS3` and `TestASlowBucketAfterARestoreLosesNothing` in `e2e`.

**Role.** Store.
