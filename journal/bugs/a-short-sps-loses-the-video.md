# Video whose SPS ends early never reaches the feed

**Found by** an independent test with other servers' common complaints.

**How it showed.** An SPS that was cut short within its VUI gave none of 150 pictures, and the problem `undecodable`. FFmpeg decodes that stream.

**Cause.** The mixer's check of limits fails if any part of the SPS cannot be read.

**Not fixed, and not yet tried.** Read the geometry, which comes before the VUI, and do without the rest.

**Test.** `TestAnSPSThatEndsWithinItsVUIIsRead`, which is expected to fail.

**Role.** Mixer.
