# Video whose SPS ends early never reached the feed

**Found by** an independent test with other servers' common complaints.

**How it showed.** An SPS that was cut short within its VUI gave none of 150 pictures, and the problem `undecodable`. FFmpeg decodes that stream.

**Cause.** The mixer's check of limits failed if any part of the SPS could not be read.

**Fix.** `avc.ReadSPS` accepts an SPS whose reading fails within the VUI, by when it has the geometry. The sizes of simulcast layers and tracks, and a track's blank first picture, had the same fault, and use it too.

**Test.** `TestAnSPSThatEndsWithinItsVUIIsRead`, and `TestACameraWhoseSPSEndsWithinItsVUIIsShown` with the real codec.

**Role.** Mixer.
