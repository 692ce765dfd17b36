# A pack that came back stayed given up

**Found by** an independent test of the operator's tools, in two ways. The twin on disks was one of its leads, and the last way was found by reading.

**How it showed.**

- A bucket lacked some packs, and was recovered with `--force`. The packs were copied in, and the cell was recovered again. When S3 then answered 500 for them, a track's download was a 200 with 442 of 571 packets. When they were lost again, the store stayed ready and wanted 0.
- On disks, an edge that had served `recording.mp4` with gaps went on doing so after the parts were back, with up to 13% missing.
- A lost pack that followed the last one found of its mixer, as before a change of mixer, was not given up at all. The recording's download failed for good.

**Cause.** Absence was recorded once and believed for ever: under `absent/`, in the ledger's list of missing packs, and in the edge's cache of layouts. Any failed read of such a pack counted as proof of a gap.

**Fix.** A gap needs both the record and the storage's word, at that moment, that it lacks the pack. A layout with a gap is not cached.
Each recovery overwrites one record for each range of packs, and takes the packs that it holds out of older records. A store that finds a given-up pack takes it out too, on disks once a quorum has it.
A recovery also gives up every pack that a recording points into and that no store holds.

A store takes nothing out of an eraser's records. An eraser notes a pack as absent before it deletes it, so the audit would then take the deletion for a loss.

The first version read a lost pack, and then asked every store for its list. An independent test paused one store, and each request for the recording then waited for it twice.
An edge now asks for the lists first, and asks no store that is down.

**Cost.** Each request for a recording with gaps works out its layout again, from index pages that are mostly cached, and asks once more for each lost pack. On disks it fails while two stores do not answer.
A recovery on S3 writes one object for every 1,024 packs, and lists their records.

On disks a writer has at most 1,000 runs of missing packs, and more are merged into one. No download used to get past any of those. That of a recording which the recovery found gapped now goes by the stores' lists.

**Test.** `TestAPackThatHasReturnedToTheBucketIsNeitherAGapNorGivenUp`, `TestAPackThatHasReturnedWithItsStoreIsNeitherAGapNorGivenUp` and `TestAStoreThatIsDownIsNotAskedForAPackThatIsGivenUp` in `internal/store`. `TestADownloadLosesItsGapAsSoonAsThePartIsBack` in `internal/edge`.
`TestARecoveryThatFindsAPackWithdrawsEveryRecordOfItsAbsence` and `TestTheLostLastPacksOfAMixerThatWasReplacedAreGivenUp` in `internal/recording/recovery`.

**Role.** Store.
