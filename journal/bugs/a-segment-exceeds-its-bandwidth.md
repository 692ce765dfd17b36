# A segment exceeded its playlist's BANDWIDTH

**Found by** an independent test, as a lead: it saw up to 24% more. Our test had averaged over two seconds, where HLS counts a single segment.

**How it showed.** The table has the largest of four segments as a percentage of `BANDWIDTH`, for 720p, 360p and the audio alone. The sound is bursts of hiss.

| camera | before | now | change in PSNR at 720p and 360p, dB |
|---|---|---|---|
| a moving pattern | 91, 104, 176 | 88, 90, 94 | 0, 0 |
| grey, and light noise late in a segment | 90, 141, 175 | 88, 89, 96 | 0, +0.1 |
| the pattern, and then heavy noise | 476, 404, 178 | 92, 91, 95 | -1.2, -0.9 |
| heavy noise from the start | 585, 597, 178 | 94, 93, 94 | -0.7, -0.8 |
| grey, with flashes of the heaviest noise | 340, 453, 168 | 89, 83, 96 | -10.6, -8.4 |

**Cause.** The rate control learns of a change only from a frame that is already encoded, at the fine quantizer of the calm before.
The new test also found a second cause. libavcodec's fast AAC coder saves up in each pause, so plain synthetic speech took 127% of the audio rendition's peak.

**Fix for the video.** Each rung has a budget for its segment. A frame that would overdraw it is left out. x264 cannot take a frame back, so the picture is encoded again as a keyframe, at a quantizer that leaves half of the room.
If even the coarsest is too large, the picture is blurred first. Frames that do not all fit at the coarsest quantizer take turns with repeats of x264's own last output, which cost a few bytes.
On the footage of [the room of six](../room-cost.md), both rungs have the same bit rate, PSNR and SSIM as before, to every digit: 40.37 and 35.79 dB from 360p cameras.
In four alternate runs on a busy host, that room took 0.36, 0.43, 0.35 and 0.36 cores, against 0.32, 0.44, 0.42 and 0.36 before.

**Fix for the audio.** The encoder is told a lower rate, at first down to a half, while its frames are in debt. That is feedback, and no hard bound.

| for the audio | peak of synthetic speech | its SNR, dB | a recorded voice's SNR | |
|---|---|---|---|---|
| as it was | 127% | 25.1 | 13.4 | |
| **a rate that falls to a half** | 92% | 17.5 | 13.5 | |
| one that falls to a sixteenth | | | | A loud tone lost a quarter of its level. |
| the two-loop coder | 96% | 13.5 | 10.1 | It takes three times the CPU. |
| a fixed quality | | | | A steady chord took 103%, and the loud tone was 5% off. |

**That fix muffled the feed.** libavcodec derives its low-pass from the bit rate at each frame, so words at 5.8 kHz kept 2% of their level, and the test of a real show failed. The low-pass is now fixed at 9.5 kHz, its value at the full rate.
Bursts of noise then took up to 103% of the peak, so the rate now falls to a quarter, and sooner. They took 90 to 92% in 60 tries. The figures for SNR above were not measured again. `TestAHighVoiceStaysInTheFeedWhileItsBitRateIsLowered` shows the fault.

**What failed for the video.**

- Paying every excess back within its own segment changed almost nothing, since the first hard frames alone overdraw it.
- Repeating frames only once the budget was spent held heavy noise still for the second half of each segment. Taking turns holds it for 11 frames at most.
- x264's VBV was not tried. It needs the small encoding by which x264 foresees sizes, which [a fixed quantizer spares](../room-cost.md#what-each-change-gained).

**Cost.** The last row's loss is a flash that stays for the rest of its segment, because it has taken the whole budget. A successor that begins in mid-segment takes its frames' share, whatever the first half took.
A keyframe that must remove a departed speaker is sent even if nothing is left, blurred.

**Tests.** `TestNoSegmentsExceedTheirRenditionsPeak` and `TestNoSuddenChangeOverdrawsASegmentOrHoldsItsPicture` in internal/media/real.
