# A store on S3 said that nothing lacked, although no audit had finished

**Found by** an independent test of the stores.

**How it showed.** The bucket had lost packs, and listings failed. The store was ready and wanted none.

**Cause.** It reported the sum of what the ledger lists as lacking, which is also 0 when nobody has looked.

**Fix.** A store reports 0, and is ready, only while its own last audit has finished. Each audits at its start, after a failure, and every 30 s while another is on duty. It must also have listed every pack range once, which it does 1,024 at a time beside the newest.

**Options.** At first a store listed only 256 old pack ranges before it said 0, since a year of a full cell is over four million listings. That kept the wrong answer for any larger bucket. A note of the last audit in the ledger would need a clock to say when it is stale.

**Cost.** One listing for each 1,024 packs at each start, eight at a time, for which readiness waits: by estimate, three minutes for each day of a full cell's history at 100 ms a listing. Stores are also unready while S3 cannot be listed. No feed waits for them.

**Test.** `TestAStoreOnS3IsWholeOnlyAfterAnAuditOfItsOwn` and `TestAStoreOnS3IsNotWholeBeforeItHasListedEveryPackRange` in internal/store.

**Role.** Store.
