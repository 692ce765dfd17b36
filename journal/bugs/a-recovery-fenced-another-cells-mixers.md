# A recovery with another cell's prefix fenced that cell's mixers

**Found by** an independent test of the operator's tools.

**How it showed.** `recover` was given one cell's `--join` and a healthy cell's `--s3`. It warned and went on, and the healthy cell's feeds held for 5 s.

**Cause.** The control nodes' probes showed that they had another bucket, and that was only printed.

**Fix.** If a probe shows that, and none shows otherwise, the recovery needs `--force`.

**Cost.** None for the runbook, which forces a recovery on a replica anyway. Another cell's `--store` is still not noticed. That holds no feed, but the control folders must be emptied again.
No fix was tried, and `TestARecoveryRefusesTheStoresOfAnotherCellThatIsServing` in recovery is expected to fail. A store would have to say that it obeys a living ledger. That test's stores are only disks, and would have to say so too.

**Test.** A step of `TestACellStartsAfterARecoveryThroughAHostThatNoNodeUses` in e2e.
