# A segment exceeded its playlist's BANDWIDTH

**Found by** an independent test, as a lead: it saw up to 24% more. Our test had averaged over two seconds, where HLS counts a single segment.

**How it showed.** The table has the largest of four segments as a percentage of `BANDWIDTH`, for 720p, 360p and the audio alone. The sound is bursts of hiss. The audio rendition's `BANDWIDTH` has risen from 78 to 158 kbit/s, and the other two are as they were.
PSNR was measured before the video made room for the audio.

| camera | before | now | change in PSNR at 720p and 360p, dB |
|---|---|---|---|
| a moving pattern | 91, 104, 176 | 90, 96, 77 | 0, 0 |
| grey, and light noise late in a segment | 90, 141, 175 | 90, 96, 77 | 0, +0.1 |
| the pattern, and then heavy noise | 476, 404, 178 | 92, 96, 77 | -1.2, -0.9 |
| heavy noise from the start | 585, 597, 178 | 89, 93, 77 | -0.7, -0.8 |
| grey, with flashes of the heaviest noise | 340, 453, 168 | 90, 91, 77 | -10.6, -8.4 |

**Cause.** The rate control learns of a change only from a frame that is already encoded, at the fine quantizer of the calm before.
The new test also found a second cause. libavcodec's fast AAC coder saves up in each pause, so plain synthetic speech took 127% of the audio rendition's peak.

**Fix for the video.** Each rung has a budget for its segment. A frame that would overdraw it is left out. x264 cannot take a frame back, so the picture is encoded again as a keyframe, at a quantizer that leaves half of the room.
If even the coarsest is too large, the picture is blurred first. Frames that do not all fit at the coarsest quantizer take turns with repeats of x264's own last output, which cost a few bytes.
On the footage of [the room of six](../room-cost.md), both rungs have the same bit rate, PSNR and SSIM as before, to every digit: 40.37 and 35.79 dB from 360p cameras.
In four alternate runs on a busy host, that room took 0.36, 0.43, 0.35 and 0.36 cores, against 0.32, 0.44, 0.42 and 0.36 before.

**Fix for the audio.** The audio is left as it is. Each rung's video makes room for what the audio has taken beyond its rate, up to 80 kbit/s or a quarter of the rung. A rendition declares whatever of those 80 its video cannot yield.
That is the most that we have seen, with a little to spare, and no hard bound. To declare it all on every rung would keep our player off 360p on links that carry it.

**What failed for the audio.** Each of these bought the playlist's figure with the sound. The table is of synthetic speech with pauses. A recorded voice, which has noise in its pauses, stayed at 91% of the old peak.

| | largest segment, of the old peak | SNR, dB | |
|---|---|---|---|
| **as it was, and is** | 127% | 25.1 | |
| a rate that falls to a half while the frames are in debt | 92% | 17.5 | It landed, and muffled the feed. libavcodec derives its low-pass from the rate at each frame, so words at 5.8 kHz kept 2% of their level. SNR had hidden that, and the test of a real show found it. |
| that with a fixed low-pass | 101% | 16.9 | Bursts of noise took 103%. |
| that, falling to a quarter | 91% | 12.7 | Of 323 loud stretches of 20 ms, 12 lost over 30% of their level, against 2. |
| a rate that falls to a sixteenth | | | A loud tone lost a quarter of its level. |
| the two-loop coder | 96% | 13.5 | It takes three times the CPU. |
| a fixed quality | | | A steady chord took 103%, and a loud tone was 5% off. |

**What failed for the video.**

- Paying every excess back within its own segment changed almost nothing, since the first hard frames alone overdraw it.
- Repeating frames only once the budget was spent held heavy noise still for the second half of each segment. Taking turns holds it for 7 frames at most. That needs the keyframe to be as coarse as the frames behind it, or it leaves them nothing, and the picture holds for up to 27.
- x264's VBV was not tried. It needs the small encoding by which x264 foresees sizes, which [a fixed quantizer spares](../room-cost.md#what-each-change-gained).

**Cost.** The last row's loss is a flash that stays for the rest of its segment, because it has taken the whole budget.
A keyframe that must remove a departed speaker is sent even if nothing is left, blurred.

**A segment that two codecs share.** A successor that began in mid-segment took its frames' share, whatever the first half had taken. We had put that at 5% from one rung and one noise. The other rung showed 22%.
The head now has each rung's *overdraft*: the bytes by which the segment's first part exceeded its share of the peak. A new codec takes that off its budget, whether the mixer has changed or only the codec has crashed.
It is a tagged field of about three bytes a rung, in every second head of a real room, and older mixers pass it on.

| noise | largest rung's segment before, % of the peak | now |
|---|---|---|
| light | 122 | 94 |
| heavy | 115 | 95 |
| the heaviest | under 100 | 89 |

We did not have the successor read the last part's table, which would put a store's read into every takeover. Nor did we give every successor the least budget, which would blur half a second at each one.

**Tests.** `TestASegmentThatTwoCodecsShareStaysWithinItsPeak`, `TestAHighVoiceStaysInTheFeedThoughItOverdrawsItsBitRate`, `TestNoSegmentsExceedTheirRenditionsPeak` and `TestNoSuddenChangeOverdrawsASegmentOrHoldsItsPicture` in internal/media/real.

**Role.** Mixer.
