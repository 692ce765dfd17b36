# Known bugs of the stores, recovery and drains

A limit's evidence is an argument from the design, unless it names a test.

| row | what | outcome | evidence |
|---|---|---|---|
| K10 | A recovery loses undelivered events, sends no `recorded`, and can strip a track's user | known issue, and limit | `TestALiveRoomsTrackKeepsItsUserThroughARecovery`. No fix was tried: mixers are not sent users' metadata, so control would have to save a pack for each. Undelivered events were only in the ledger that was lost. The ended `state` that is posted instead is documented, and comes when the playlists are final. |
| K11 | Bounds of the air log and of users; a track's video without its keyframe | known issue, and limit | `TestAnAirLogKeepsARoomsFirstRevocation`. No fix was tried. The 2 MB of users are a documented quota. A keyframe from off air must not be saved. One that is over 30 s old was not examined. |
| K12 | Backups of over three stores, taken in turn, restore live rooms with gaps | limit | A pack that is saved between two stores' copies is in neither, if its homes were all copied before. The recovery lists such recordings, and needs `--force`. [Such a gap no longer hides other parts](../bugs/a-lost-index-page-hid-sound-parts.md). |
| K13 | An upgrade from format 5 skips the spool if relays start early | known issue | `TestABacklogOfFormat5IsRecordedThoughItsMixerStartsLast`. Control cannot tell a late mixer from a lost one. No fix was tried, nor a reader for the spools of formats 2 and 3. |
| K28 | A drain just after a restart is for the earlier process | fixed | [For a process that answers its peers, or registers within 3 s](../bugs/a-drain-was-answered-for-the-last-run.md). Any other gets 202 with `confirmed: false`, since it cannot be told from a dead node. |
| K29 | A late copy of a drain stops a run after a second drain | fixed | `TestACopyOfADrainStopsNoRunAfterFurtherDrainsAndRestarts`. A record keeps 17 keys. |
| K30 | A killed relay hands in saved media again after a recovery | known issue | `TestAfterAKillNothingThatIsSavedIsHandedInToARecoveredCell`. Offsets on the relay's disk would end it, but would also withhold what a recovery from a backup lacks. That was not built. |
| K31 | A node obeys an operator's etcd that was restored by 10 s | no bug any more | Since 02ce2796, a node whose connection to that etcd has broken has it verified again, however short the break. `TestAnEtcdOfTheOperatorsIsInDoubtAfterEvenAQuickRestart`. |
| K32 | A recording that fa404fdb catalogued is 404 | fixed | [The page is read](../bugs/an-early-catalog-was-misread.md). The test encodes that layout, and no disk of that build was tried. |
| K35 | A key opens a second room after `cell forget`, or a late backup | limit | `cell forget` is the operator's word that the only record of those keys is given up. The late backup was not examined. |
| K52 | Deleted recordings return with a backup, or stay in a cache; erasure on S3 is slow | limit | No disk that a recovery from a backup reads has heard of a later deletion, and a cache is not ours to purge. The speed was not examined. |
| K53 | A recording can outlive its retention | known issue | `TestARecordingExpiresOnTime`, which bounds the delay by the clocks' error and the stores' absence. [Three other causes](../bugs/full-disks-stayed-full.md) are fixed. |
| K56 | An unreadable block holds up its relay's drain | limit | The block may be the only copy of speech, and a drain that ends says that all is saved. |
| K58 | A node on a clone's disk holds up a cold start | limit | Its superblock looks like that of the one disk that has seen a later ledger. |
| K59 | A cell of two stores announces nothing while one is down | limit | The other way is to announce with one copy: [two-stores.md](../two-stores.md). |
| K63 | A drain waits for another relay's encoder | fixed | `TestADrainDoesNotWaitForAnotherRelaysEncoder`, of the planner. Not run with real encoders. |
| K64 | A far site's only relay drains only as its speakers leave | known issue | `TestTheOnlyRelayOfAFarSiteCanBeDrained`, which wants it empty 1 s after they have left. [It takes no new rooms](../bugs/a-far-sites-last-relay-never-drained.md). |
| K105 | No rolling upgrade from format 6 before bb0b5e49 | limit | Those builds' messages differ under one wire number. The manual now sends them through the upgrade with a stop, which was not run from them. |
| K106 | A relay does not drain while a WHIP encoder sends to it | limit | WHIP has no way to move a session, so the other way is to take the encoder off the air. |
| K107 | A control machine resumed from a memory snapshot skips verification | limit | A resumed process cannot tell a snapshot from a pause. Every other node compares its own high-water mark in each transaction, so it refuses such a ledger, and two objections stop that. Until then a read may be stale. It was not run, as that takes virtual machines. |

## Leads

These were judged by reading, unless they name a test or a bug's file.

| lead | outcome |
|---|---|
| A read error of `overflow.zip` fails a whole disk | No bug. Packs with files are still served. Listings fail, as for an unreadable folder, so the store is unready, and does not start. Taking the file for empty would overwrite it after a passing error. |
| A long track behind an HTTP/1.0 proxy outlasts `OpenTrack`'s 30 s | So it can, with an error, and never a short file. HTTP/1.0 has no interim answer, and [the length is needed](../bugs/a-broken-download-passed-for-whole.md). Lengths could be remembered for a second try, which was not built. |
| `caughtUp` is never cleared | [Fixed](../bugs/a-store-was-ready-while-it-refilled.md). |
| A store that is up with a full or failed disk stays a home | No loss. Each pack has its two synced copies, and that store is unready and counts what it lacks. |
| On S3, a pack whose commit failed may wait an hour to be collected | No loss or wrong answer. No head names it. |
| One store under two spellings counts twice in a recovery | Fixed. `TestOneStoreUnderTwoSpellingsIsNotCountedTwice`. |
| A pack may pass `pack.MaxSize` | No bug. A room's first part joins only a pack of under 4 MiB, and its later ones only up to 8 MiB. With 6 MiB of tracks and 2 MB of renditions, that is 12 of 16. |
| An addendum just before a short rollback | [Fixed](../bugs/a-short-rollback-lost-an-image.md). Its answer awaits the witnesses. |
| A late addendum holds up the retention | [Fixed](../bugs/full-disks-stayed-full.md), by `wasCataloged`. |
| `Outlived` reads each recording that has its own retention | It costs reads, and changes no answer. |
| A rehearsal has no tombstone, or its end is not posted | [Fixed](../bugs/a-rehearsals-end-had-no-record.md). |
| No alert fires with every control node down | [Fixed](../bugs/an-outage-paged-nobody.md). |
| A rotation replaces the secret's link | [Fixed](../bugs/a-rotation-replaced-the-secrets-link.md). |
| A track lacks 140 to 300 ms at the stop of a relay that was not drained | Not traced. |
