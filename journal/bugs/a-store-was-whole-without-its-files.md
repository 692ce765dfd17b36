# A store whose files were removed said that it was whole, and the backup was erased

**Found by** an independent test of the operator's tools.

**How it showed.** After `rm -rf packs/*` on a running store, it was ready and wanted nothing. The backup runbook then took the backup from 1,430 packs to none.

**Cause.** [The earlier fix](a-wiped-store-said-it-was-whole.md) compared only the inode of `packs`. A loss below that waited for the scrubber, which takes a day for 0.7 TB.

**Fix.** An audit notes the time of change of each pack range's folder before it lists it. Every later audit compares up to 4,096 of those, and a drain's last audit compares all. A time less than 1 s old is not trusted, since a second change may share it. The runbook's first `rsync`, which may run for hours after its check, no longer deletes.

**Options.** inotify needs a watch for each folder, has a limit for each user, and is Linux's alone. Listing every folder reads a thousand names where a `stat` reads one inode.

**Cost.** Up to 4,096 `stat` calls a second, and a further audit or two of a range after each change. The backup holds deleted packs until its second `rsync`. A loss inside `overflow.zip`, or of that file, is still found by the scrubber.

**Test.** `TestTheNextAuditMissesFilesThatWereRemoved` in internal/store.

**Role.** Store.
