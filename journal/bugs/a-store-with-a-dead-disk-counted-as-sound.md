# A store with a dead disk counted as sound

**Found by** an independent test of the operator's tools, in two ways.

**How it showed.** A disk answered every call with EIO, and its store ran on. After a minute, 12 of 18 packs still had only two copies, and the other stores wanted 0.
With the ledger lost, `kiteline recover` failed at that store's first error, even with `--force`.

**Cause.** The audits and the recovery took any store that answers for one that has its packs. A store answers from memory.

**Fix.** A store notes in its record that its disk refuses writes or hangs, and the audits then treat it as one that is down. A recovery counts a store that cannot list its packs as absent.

The audits could have probed their peers instead. That is a request from each store to each other every second, and a cache can answer it from a dead disk. The superblock is synced every second anyway.

**Cost.** A disk that has only turned read-only has its share copied too. Format: one field in a node's record, which the store writes again if an older node drops it.

**Test.** `TestTheOthersTakeTheShareOfAStoreWhoseDiskHasFailed` in `internal/store`, and `TestAStoreThatCannotReadItsDiskCountsAsAbsent` in `internal/recording/recovery`.

**Role.** Store.
