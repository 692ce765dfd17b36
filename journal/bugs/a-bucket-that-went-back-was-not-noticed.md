# A bucket that went back was not noticed

**Found by** a review of [the list of the bucket's hosts](a-replica-passed-for-the-bucket.md).

**How it showed.** The bucket's host name failed over to a replica that lagged. All nodes were ready, an announced recording was not served, and `kiteline recover` said that there was nothing to recover.

**Cause.** The ledger was checked against the bucket, and the bucket never against the ledger. A store with a disk audits its packs. On S3 nobody did, and nobody could have, since an erased pack is deleted and looks like a lost one.

**Fix.** A pack is recorded as absent, in the bucket itself, before it is deleted, and so is each that a recovery does not find. Every other pack that the ledger keeps must then be there.

- Every 2 s a store lists the shelves that have grown, the newest if none has, and two of the rest in their turn. It notes a shelf that is short in the ledger, which makes all stores unready and lets `kiteline recover` run.
- A cold start lists the newest shelves. If one is short, the bucket is an old copy whose stamps prove nothing, and the cell does not serve.

A running cell is not stopped. The missing parts are answered 503, and those that are said meanwhile could not be replaced. For the same reason a cold start passes a bucket that was reported before.
A recording may be deleted meanwhile, so the eraser looks at all shelves again when packs return. At first it left their bytes until the next deletion.

We weighed a counter that the ledger and the bucket both hold. It misses a replica that is less than its period behind, or copies out of order. A floor in the ledger below which packs may be gone would hide all before a deleted recording.

**Cost.** One or two listings a second, and one more every 2 s for each mixer. A cold start on S3 waits for one more round of listings. A deletion leaves a small object for each shelf from which it removes packs.
Packs of formats 2 and 3 need [a baseline](old-packs-were-not-audited.md) in a cell that had erased any. Format: the objects `absent/`, and the keys `packs/lacking/` and `packs/unaudited`.

**Test.** `TestAFailoverOfTheBucketsHostIsNoticed` in `e2e`, and internal/store/audit_s3_test.go.

**Role.** Store.
