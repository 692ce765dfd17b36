# One part that a backup lacked made all of a room's tracks unavailable

**Found by** an independent test of the operator's tools.

**How it showed.** Five stores were backed up in turn during a show, and restored. `recover --force` reported one part of 22 as lacking. The list of tracks and every download were then 503 for good.

**Cause.** A track is read from every part's table, and any failure was taken to be passing.

**Fix.** A part that cannot be read is a gap if the ledger, or on S3 the bucket, lists its pack as one that the recovery did not find. Any other failure is still an error.
An independent reading of that fix found that over 1,000 spans of missing packs are merged into one, which includes packs that exist. A passing failure would then have shortened a track. Such a span is now marked, and excuses nothing. One that an earlier build merged has no mark.

**Cost.** Such a file does not say that it has a gap, though the recovery has.

**Test.** `TestAPartThatARecoveryGaveUpLeavesAGapInTheTracks` in control.

## The download

`recording.mp4` broke off at such a gap, short of its `Content-Length`, or was a 503 if its index needed the part.

**Fix.** The file's length is sent first, so the edge must know of a gap when it builds the index. It asks `bucket.GivenUp`, which the tracks now share, about each part's pack, and tries to read the few that are listed, since a pack may have turned up. A part that cannot be read is left out.
The sample before the gap lasts longer, so every later sample keeps its time, and the tracks stay in step with the file. Video resumes at a keyframe. Leaving out the whole segment would have been simpler, but throws away half a second of saved sound.

**Cost.** None in a cell that was never recovered. Otherwise one read of the ledger for each index, or on S3 one listing for each pack range. A file with a gap has another ETag.

**Test.** `TestADownloadGoesOnPastAPartThatARecoveryGaveUp` and its two neighbours in edge.

**Role.** Store.
