# Shaka Player showed no live frame

**Cause.** Shaka 5 takes a fragment's time from its first `tfdt`, and divides that by the video's clock rate. Ours listed audio first,
so each part was put at the wrong time.

**Fix.** A fragment's header lists video first. The samples lie as before, so the encoders still write them in place.
Shaka 5.3.8 then showed 144 frames in 10 s of a real room, with its buffer in one piece.

**Not done.** An edge could swap the two in the parts of older formats, but a saved segment never changes. A feed that
an older format began plays live in Shaka once its live end is new. Its older segments need another player.

**Tests.** `TestAFragmentListsVideoFirstWhereverItsSamplesLie`, `TestShakaPlaysSyntheticAndRealRoomsLive`, `TestShakaPlaysALiveFeedThatFormat5Began`.

**Role.** Edge.
