# A rollback of under a second undid a kick, and every store obeyed

**Found by** a tester of the ledger.

**How it showed.** The control disks were copied, a kick was acknowledged, and the cell lost power. On the copies the speaker was invited again.

**Cause.** Stores saved their stamps once a second, so they knew nothing of the ledger's last second.

**Fix.** Before it acknowledges an opening, a seat change or a deletion, a control node has two stores renew and sync their stamps, or saves its own in S3.
All but one must [vouch](a-restored-ledger-was-served.md) after a cold start, so one of them objects. Changes that arrive together share one call.

If the stores do not answer within 0.4 s, [other nodes stand in](a-rollback-in-an-outage-undid-a-kick.md). Without that no kick could be acknowledged in an
outage of the stores, and no speaker could join. The same rollback also [changed a feed's last parts](a-short-rollback-changed-a-part.md).

**Cost.** Each batch of changes takes one more write to the ledger by each of up to four stores, and a sync on two. With 60 rooms on a disk that others were using, a change took 26 ms at the median and 131 at p99, where it had taken 8 and 34 (one run each). While stores are silent and not yet marked down, an answer takes 0.4 to 1.2 s longer (calculated).

**Test.** `TestARollbackOfAMomentDoesNotUndoAKick`, `TestARollbackOfAMomentDoesNotUndoAKickOnS3` and `TestARollbackInAnOutageOfTheStoresDoesNotUndoAKick` in `e2e`.

**Role.** Ledger.
