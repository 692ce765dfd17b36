# Packs of older formats that the bucket lost went unreported

**Found by** a review of [the bucket's audit](a-bucket-that-went-back-was-not-noticed.md).

**How it showed.** In a cell on S3 that had deleted a recording before format 4, a pack of that time was taken from the bucket. Its parts were answered 503, and the stores stayed ready.

**Cause.** Those formats left no record of the packs that they erased, so the audit skipped all their writers.

**Fix.** A store makes the records, once. It follows the catalog and every recording's index, records each missing pack that none of them leads to as absent, and has those writers audited from then on.
If a page on the way is missing itself, it reports that, and tries again until the page is back or a recovery has accepted the loss.

**Cost.** Only in such a cell: one GET for about every 4 s of its recordings, and a few requests for each old shelf. That starts over if the store restarts, and a second store may do it too.
A loss that an older format's recovery had accepted is reported again. The loss of an old pack that no recording needs, such as a tombstone's, is not reported if it came before.

**Test.** `TestALostPackOfAnOlderFormatIsNoticedBesideADeletion` in `internal/store`.

**Role.** Store.
