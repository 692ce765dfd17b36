# One part that a backup lacked made all of a room's tracks unavailable

**Found by** an independent test of the operator's tools.

**How it showed.** Five stores were backed up in turn during a show, and restored. `recover --force` reported one part of 22 as lacking. The list of tracks and every download were then 503 for good.

**Cause.** A track is read from every part's table, and any failure was taken to be passing.

**Fix.** A part that cannot be read is a gap if the ledger, or on S3 the bucket, lists its pack as one that the recovery did not find. Any other failure is still an error.
An independent reading of that fix found that over 1,000 spans of missing packs are merged into one, which includes packs that exist. A passing failure would then have shortened a track. Such a span is now marked, and excuses nothing. One that an earlier build merged has no mark.

**Cost.** Such a file does not say that it has a gap, though the recovery has. `recording.mp4` still breaks off at a gap, or is a 503 if its index needs the part. No fix was tried, and `TestADownloadGoesOnPastAPartThatARecoveryGaveUp` in edge is expected to fail.

**Test.** `TestAPartThatARecoveryGaveUpLeavesAGapInTheTracks` in control.
