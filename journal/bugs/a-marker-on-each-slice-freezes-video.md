# Video whose every slice has the marker bit never reached the feed

**Found by** an independent test with other servers' common complaints.

**How it showed.** With scripted packets, the feed had none of 150 pictures, and no problem was listed.

**Cause.** The mixer ended a frame at any marker, though RFC 6184 says that a receiver must not rely on it.

**Fix.** A marker does not end a frame if the next packet has the same timestamp, and opens a slice that is not its picture's first. A speaker's own track had the same fault, and has the same fix.

**Not taken.** To end a frame only by the next timestamp, in the relay's ingress, would delay every listener's picture by a frame.

**Left.** Listeners get the markers as they were sent. A mixer takes only the first slice of such a picture for mixed, and so saves the picture in the speaker's track as well. No real encoder of this kind has been run.

**Test.** `TestAFrameWhoseSlicesEachHaveTheMarkerIsWhole` and `TestATrackHasWholePicturesThoughEachSliceHasTheMarker`.

**Role.** Mixer.
