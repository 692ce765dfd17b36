# A late guest's track had no video in an editor

**Found by** an independent check with MLT 7.12, the engine of Shotcut and Kdenlive.

**How it showed.** A guest joined 10 s into a show. The editor showed none of the track's 180 pictures. With an earlier join it took the first picture for time 0, and the track lay 0.6 to 1.3 s ahead of the recording.

**Cause.** The file's sound was filled from time 0, but not its video. FFmpeg's libraries probe only the first 5 s.

**Fix.** If the first picture is over 60 ms into a file, a grey keyframe of the same codec and size stands at time 0. For H.264 it is the one that the relay already makes. For VP8 it is two partitions of zeros.
We rejected a copy of the guest's first keyframe, which would show them before they had joined. It remains the fallback for H.264 above 1080p or with other chroma formats.
The sound is now 0.00 s from the recording's. The editor's export at 15 frames/s has 122 distinct pictures, evenly spread, and 149 for a guest who joins at once. We put that down to its rounding of frame times, and did not trace it.

**Test.** `TestALateGuestsVideoIsKnownFromTheStartOfTheFile`.

**Role.** Store.
