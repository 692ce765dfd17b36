# A segment can exceed its playlist's BANDWIDTH

**Found by** an independent test, as a lead: it saw up to 24% more.

**How it shows.** Our test averaged over two seconds, where HLS counts a single segment. The table has the largest of eight segments, as a percentage of `BANDWIDTH`, for 720p and 360p.

| camera | as it is | the attempt |
|---|---|---|
| a moving pattern | 88, 89 | 86, 87 |
| grey, and then that with light noise | 91, 142 | 90, 142 |
| the same, late in a segment | 96, 151 | 95, 151 |
| the pattern, and then heavy noise | 160, 92 | 158, 94 |
| heavy noise from the start | 187, 217 | 187, 217 |

**Cause.** The rate control learns of a change only from a frame that is already encoded, at the fine quantizer of the calm before.

**Not fixed.** The attempt paid every excess back within its own segment, and expected each frame to be at least as hard as the last. It changed almost nothing, so we infer that the first hard frames alone overdraw the segment.
To encode them again would take a second encoder's state, and its CPU. To declare twice the rate would keep players off renditions that their links carry.

**Test.** `TestNoSegmentsExceedTheirRenditionsPeak` in internal/media/real is expected to fail, by up to 60%. It still demands the peak of every two seconds.
