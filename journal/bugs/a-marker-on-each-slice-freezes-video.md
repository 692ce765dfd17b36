# Video whose every slice has the marker bit never reaches the feed

**Found by** an independent test with other servers' common complaints.

**How it showed.** With scripted packets, the feed had none of 150 pictures, and no problem was listed.

**Cause.** The mixer ends a frame at any marker, though RFC 6184 says that a receiver must not rely on it.

**Not fixed, and not yet tried.** End a frame by the next packet's timestamp, in the relay's ingress, so that listeners gain too.

**Test.** `TestAFrameWhoseSlicesEachHaveTheMarkerIsWhole`, which is expected to fail.

**Role.** Mixer.
