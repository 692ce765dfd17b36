# A store on S3 said that nothing lacked, although no audit had finished

**Found by** an independent test of the stores.

**How it showed.** The bucket had lost packs, and listings failed. The store was ready and wanted none.

**Cause.** It reported the sum of what the ledger lists as lacking, which is also 0 when nobody has looked.

**Fix.** A store reports 0, and is ready, only while its own last audit has finished. Each audits at its start, after a failure, and every 30 s while another is on duty. The first audit lists 256 old pack ranges besides the newest, which is all of a bucket of up to that many.

**Options.** Listing a whole bucket before a store is ready does not scale: a year of a full cell is over four million listings. The rest are listed in turn, as before. A note of the last audit in the ledger would need a clock to say when it is stale.

**Cost.** Up to 256 listings at each start, and a few more every 30 s for each store. Stores are unready while S3 cannot be listed; no feed waits for them.

**Test.** `TestAStoreOnS3IsWholeOnlyAfterAnAuditOfItsOwn` in internal/store.
