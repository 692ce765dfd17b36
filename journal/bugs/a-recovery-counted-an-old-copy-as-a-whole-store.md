# A recovery counted an old copy as a whole store

**Found by** an independent test of the operator's tools.

**How it showed.** A zone was absent, and one more store was on an old copy of its disk. `kiteline recover` said that the others had every pack. It would still have asked for `--force` at a gap inside a recording, but not for a lost end, a lost short show or a lost deletion.
The same went for one absent store and one old copy in a cell without zones.

**Cause.** A store's note of its audit is copied with its disk, and nothing said how old the disk was.

**Fix.** A store's superblock has the time of its last high-water mark, which is renewed every second. A store that trails the latest by over 10 s is out of date. It does not count towards a zone's cover, and beside an absent store the command asks for `--force` and names it.

| option | why not |
|---|---|
| Compare the revisions of the marks. | A second has a dozen revisions in an idle cell, and thousands in a busy one. |
| The file's time of modification. | A copy need not keep it. |
| Look for packs that a home lacks. | The last seconds' third copies are always on their way. |

**Cost.** A store that was only stopped early looks the same, and now needs `--force` beside an absent one. The superblock has a new field, from format 10 on.

**What is left.** An old copy that is started while the ledger still runs gets a new date at once, and keeps its note until its audit has finished. The store is not ready meanwhile. If the ledger and a zone are both lost in that time, only a gap inside a recording stops the command.
To forget the note after every absence would make a second cold start without a zone wait for whole audits.

**Test.** `TestARecoveryCountsNoOldCopyInPlaceOfAnAbsentStore` in internal/recording/recovery, and `TestAStoresSuperblockIsDatedOnlyByANewMarkAndOnlyOnceOlderBuildsAreGone` in internal/node.

**Role.** Store.
