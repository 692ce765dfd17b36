# Known bugs of the stores, recovery and drains

A limit's evidence is an argument from the design, unless it names a test.

| row | what | outcome | evidence |
|---|---|---|---|
| K10 | A recovery loses undelivered events, sends no `recorded`, and can strip a track's user | not examined | Events and users' details are only in the ledger. No fix was tried. |
| K11 | Bounds of the air log and of users; a track's video without its keyframe | not examined | |
| K12 | Backups of over three stores, taken in turn, restore live rooms with gaps | limit | A pack that is saved between two stores' copies is in neither, if its homes were all copied before. The recovery lists such recordings, and needs `--force`. |
| K13 | An upgrade from format 5 skips the spool if relays start early | not examined | By reading, it is still so. The mixer keeps the files, and logs an error. |
| K28 | A drain just after a restart is for the earlier process | fixed | [For a process that registers within 3 s](../bugs/a-drain-was-answered-for-the-last-run.md). A slower one gets 202 with `confirmed: false`, since it cannot be told from a dead node. |
| K29 | A late copy of a drain stops a run after a second drain | fixed | `TestACopyOfADrainStopsNoRunAfterFurtherDrainsAndRestarts`. A record keeps 17 keys. |
| K30 | A killed relay hands in saved media again after a recovery | not examined | Not reproduced, and no fix was tried. |
| K31 | A node obeys an operator's etcd that was restored by 10 s | not examined | |
| K32 | A recording that fa404fdb catalogued is 404 | fixed | [The page is read](../bugs/an-early-catalog-was-misread.md). The test encodes that layout, and no disk of that build was tried. |
| K35 | A key opens a second room after `cell forget`, or a late backup | limit | `cell forget` is the operator's word that the only record of those keys is given up. The late backup was not examined. |
| K52 | Deleted recordings return with a backup, or stay in a cache; erasure on S3 is slow | limit | No disk that a recovery from a backup reads has heard of a later deletion, and a cache is not ours to purge. The speed was not examined. |
| K53 | A recording can outlive its retention | known issue | `TestARecordingExpiresOnTime`. [Three other causes](../bugs/full-disks-stayed-full.md) are fixed. |
| K56 | An unreadable block holds up its relay's drain | limit | The block may be the only copy of speech, and a drain that ends says that all is saved. |
| K58 | A node on a clone's disk holds up a cold start | limit | Its superblock looks like that of the one disk that has seen a later ledger. |
| K59 | A cell of two stores announces nothing while one is down | limit | The other way is to announce with one copy: [two-stores.md](../two-stores.md). |
| K63 | A drain waits for another relay's encoder | fixed | `TestADrainDoesNotWaitForAnotherRelaysEncoder`, of the planner. Not run with real encoders. |
| K64 | A far site's only relay drains only as its speakers leave | known issue | `TestTheOnlyRelayOfAFarSiteCanBeDrained`. No fix was tried. |
| K105 | No rolling upgrade from format 6 before bb0b5e49 | limit | Those builds' messages differ under one wire number. The manual now sends them through the upgrade with a stop, which was not run from them. |
| K106 | A relay does not drain while a WHIP encoder sends to it | limit | WHIP has no way to move a session, so the other way is to take the encoder off the air. |
| K107 | A control machine resumed from a memory snapshot skips verification | not examined | |
