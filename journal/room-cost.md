# What does a real room cost?

**The result:** a room of six takes 0.29 to 0.34 cores with the default ladder, which is 0.7 to 0.8 of a stock ffmpeg at the same quality. The target was 0.5, and is missed.

## The benchmark

`scripts/bench room` runs `BenchmarkARoomOfSix`. Six VP8 cameras of handheld and webcam footage, and six Opus microphones of which two talk, go through a whole `Room`: aligning,
decoding, painting, encoding, thumbnails and bundling. It counts the mixer's and the codec's CPU, but no trunk or store. ffmpeg 5.1 gets the same files, the same grid, keyframes and
bit rates, and one thread, which is its cheapest. It converts no colours, where we go from BT.601 to BT.709. Neither is paced, or charged for its first second.

Quality is that of the insides of the six pictures, against what the sensors saw before VP8. Each row was run three times, the two sides alternately, on two virtual cores
of an EPYC whose other cores were busy. The same work varies by a quarter there. Nothing was tuned on `handheld`, which is cut from two of the same films.

| cameras | ours, cores | ffmpeg `superfast` | ours over that, by medians | 720p, dB and SSIM: ours; theirs | 360p |
|---|---|---|---|---|---|
| mixed, 360p at 350 kbit/s, as our client sends | 0.327, 0.337, 0.288 | 0.534, 0.386, 0.416 | **0.79** | 40.58, .9737; 40.30, .9742 | 35.81, .9524; 35.83, .9546 |
| handheld, the same | 0.286, 0.309, 0.330 | 0.419, 0.430, 0.490 | **0.72** | 40.02, .9706; 39.90, .9717 | 35.45, .9451; 35.71, .9499 |
| mixed, 720p at 2 Mbit/s | 0.630, 0.661, 0.629 | 0.917, 0.747, 0.986 | **0.69** | 42.21, .9798; 41.87, .9806 | 36.06, .9561; 36.09, .9578 |
| handheld, the same | 0.608, 0.626, 0.645 | 0.807, 0.893, 0.913 | **0.70** | 41.81, .9773; 41.69, .9790 | 35.64, .9477; 35.96, .9528 |
| mixed, 240p at 220, the tile's size | 0.259, 0.292, 0.256 | 0.408, 0.402, 0.376 | **0.64** | 39.90, .9707; 39.62, .9712 | 35.87, .9522; 35.73, .9536 |

The worst single pair was 0.87. Our 720p is a little better in PSNR and a little worse in SSIM, and our 360p a little worse in both, while ffmpeg overshoots our bit rates by up to 5%.
At `ultrafast` ffmpeg takes what we do, 0.31 to 0.33, and loses 1.7 dB at 720p and 2.3 at 360p.

## What each change gained

On the first row, five runs of each, alternately:

| | cores | gain |
|---|---|---|
| as it is, with huge pages for C's allocator | 0.302 (0.283-0.325) | |
| that, with libswscale and colours converted in Go | 0.387 (0.363-0.416) | **SIMD: 22%**, and 0.1 dB |
| as it is | 0.297 (0.265-0.317) | huge pages: none |
| cameras and rungs take turns frame by frame | 0.329 (0.311-0.349) | **eight frames in a row: 10%** |
| that, without the mixer's [timer slack](timer-slack.md), which a codec inherits | 0.352 (0.324-0.407) | the slack: 6% |
| sixteen frames in a row | 0.287 (0.274-0.305) | 5% more, within the noise. Encoding could not begin until all is decoded, so we left it |

x264 has a fixed quantizer, which `rate.go` chooses for each frame, and no partitions. That spares it the small encoding by which it foresees sizes. It came with the ladder,
so we have no run without it. libavcodec cannot pass a quantizer for each frame, so x264 is called directly.

## What lost

x264's time is given over the decoders' in the same profile, which cancels the host's moods. Each is one run, and the same settings vary by about 0.1.

| | x264's time | 720p, dB | 360p, dB | |
|---|---|---|---|---|
| as it is | 1.63 | 40.06 | 35.69 | These were judged against another reference, so compare them only with each other. |
| no sub-pixel search | 1.38 | 39.64 | 34.80 | |
| no deblocking | 1.54 | 39.67 | 35.32 | and 0.005 to 0.007 of SSIM |
| CAVLC | 1.52 | 39.86 | 35.32 | |
| every other frame 4 steps coarser | 1.55 | 39.92 | 35.62 | |
| no quantizer finer than 26 | 1.60 | 39.70 | 35.69 | with 18% fewer bits |
| intra partitions | 1.75 | 40.09 | 35.76 | |
| VP8 without its loop filter | | 37.69 | 35.20 | The error grows until the next keyframe. From 720p cameras it cost 2.9 dB too, for a third of decoding. |

- **A layer of the tile's size** saves a fifth of ours, and ffmpeg could have it too. It loses 0.7 dB at 220 kbit/s, and would change what listeners get, so our client is as it was.
- **Lower rungs only while watched** [lost](lower-rungs.md).
- **Not built:** skipping the Opus of those who are silent, which is at most 4% and would gate quiet sound; scaling straight onto the canvas, at most 3%; an encoder of our own.

## The roofline

| share of the first row | |
|---|---|
| x264 | 45% |
| VP8 and AAC | 27% |
| scaling, colours and painting | 10% |
| Opus and the rest of the mixer | 10% |
| the kernel | 8% |

These are from profiles, and rounded. Half of ffmpeg is 0.21 cores. All but x264 takes 0.17 of our 0.31, so the encoder would have to be over three times as fast, at the same quality.
The best single setting above saves a sixth. Its largest function is the one that loads a macroblock's neighbours, so it is waiting for memory. Only an encoder that reuses the cameras' own
motion vectors and touches only the tiles could do that much less.

## Wrong guesses

- We first measured turns of eight frames on one run each, with the codec's start-up included and no timer slack, saw nothing, and threw them out.
- We first judged ourselves against a reference whose colours had gone through RGB and been clipped. That cost us half a decibel that was not ours.

## The price

[Later measurements](real-prices.md) replaced these figures. `tariff/real.go` booked 0.015 cores for a room, 0.68 µs for each macroblock and 14 for each kbit of its rungs, which is 0.14 for the default ladder. The split between macroblocks and bits
is a rough one from the runs above; no other ladder was timed. A camera is 0.09 [as before](codec-libraries.md#the-price-of-a-room), or 0.03 in a room that is booked for simulcast, but for one
that may be spotlit. So six speakers are booked at 0.68 or 0.38, where they took 0.61 to 0.66 and 0.29 to 0.34.
