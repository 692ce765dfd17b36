# Which codec libraries? (trade-off 10)

**The rule:** `kitecodec` decodes H.264 and VP8 with libavcodec, scales with libswscale, and encodes with x264 at `superfast`. It loads them at run time, so
both binaries are still built without cgo. A heavy room's cameras are decoded on four threads, and each speaker pays for the CPU time that their frames took.
It [has since](room-cost.md) got a scaler of its own, and calls x264 directly.

## The problem

OpenH264 had served for Constrained Baseline at 360p and 15 frames/s. Now cameras send VP8, and H.264 Main and High, at 720p and 30 frames/s.
Next the feed is to have 30 frames/s, a ladder and AAC, with a room of six on 0.4 cores.

## Both sides

Commit `adb7988` has both behind one interface, and the comparison (`FOOTAGE=DIR go test ./internal/media/real -run Compare -v`): OpenH264 2.3.1 with libvpx 1.12,
and FFmpeg 5.1 with x264 164, all from Debian 12 and all inside the sandbox. The footage is a handheld phone video, a webcam and a screen, 8 s of each.
The machine was an 8-core AMD EPYC VM with 0.1% steal. Decoding was run twice and the rest once. The same case varied by up to a factor of two, so trust only what repeats down a column.

**Decoding**, in cores for one camera at 30 frames/s:

| | OpenH264, libvpx | libavcodec |
|---|---|---|
| VP8, 720p, 2.5 Mbit/s | 0.077, 0.089 | 0.055, 0.059 |
| Baseline | 0.113, 0.126 | 0.074, 0.082 |
| Main | **0.261, 0.252** | 0.091, 0.093 |
| High | **0.182, 0.228** | 0.080, 0.084 |
| High, 720p, 6 Mbit/s | **0.371, 0.379** | 0.151, 0.156 |
| VP8, 720p, 6 Mbit/s | 0.145, 0.149 | 0.150, 0.112 |
| VP8, 360p, 600 kbit/s | 0.028, 0.029 | 0.028, 0.030 |
| High, 360p | 0.057, 0.053 | 0.027, 0.027 |

OpenH264 also does not give us the frame that we ask for. We passed one camera through at 20 Mbit/s and compared the feed with it, frame for frame. Baseline scored 50 dB,
but Main and High **30 dB**, where libavcodec scored 57 on Baseline and Main. That is what a picture that comes out late scores. We did not look into it further.

**Encoding** a grid of six at 720p and 30 frames/s, with a keyframe each second. The cores include about 0.1 of scaling, the same for all.

| PSNR in dB, and SSIM | 450 kbit/s | 900 | 1,800 | cores |
|---|---|---|---|---|
| OpenH264 | 38.8, 0.972 | 43.0, 0.986 | 46.1, 0.991 | 0.21 to 0.30 |
| x264 `ultrafast` | 36.6, 0.950 | 40.6, 0.974 | 44.6, 0.986 | 0.20 to 0.21 |
| x264 `superfast` | 39.1, 0.977 | 43.0, 0.987 | 46.1, 0.992 | 0.21 to 0.29 |
| x264 `veryfast` | 39.3, 0.978 | 43.2, 0.988 | 46.3, 0.993 | 0.27 to 0.36 |

That is a tie. x264 overshot the bitrate by up to 5% in these 8 s, and OpenH264 never did. On the handheld video alone OpenH264 was 0.7 dB behind at 450 kbit/s, and 0.5 dB ahead at 1,800.
Neither encoder holds a frame back.

| | OpenH264, libvpx | FFmpeg |
|---|---|---|
| 58,000 damaged frames of VP8, Baseline and High | no crash or hang | no crash or hang |
| a 1080p frame of 7 overlapping IDR pictures | 19 ms | 31 ms |
| a 1080p frame of 48 overlapping skipped slices, in under 1 KB | 54 ms | 52 ms |
| a new process's first frame | 19 to 26 ms | 39 to 59 ms, and 203 from a cold disk |
| its private memory then | 10 MB | 20 MB |
| what is loaded | 2 libraries, each bound at one ABI version | about 95, of which we bind two, for FFmpeg 5 to 7 (only 5 is tested) |
| AAC, and a SIMD scaler | need two more libraries | included |
| licence | BSD | GPL, as Debian builds it with x264 |

## The choice

FFmpeg, for its H.264 decoder: six High cameras take 0.6 to 0.75 cores in all, against 1.2 to 1.6. It also brings the AAC encoder that the feed needs next, and `make test` installed it already.
OpenH264 could have stayed as the encoder, but a second library would buy nothing.

The price is far more foreign code in the process. Only two decoders ever see a speaker's bytes, as we open them by name and use no demuxer, and the sandbox is unchanged.
The GPL libraries are loaded only by `kitecodec`, from the operator's system; `kiteline` talks to it through a pipe. Whoever ships an image that holds them has the GPL's duties,
and H.264's patents apply to either side, since Cisco's licence covers only its own binaries.

## Wrong guesses

- **We expected x264 to be far better.** Without B-frames and lookahead, at a preset that we can afford, it is not.
- **We thought that the headers bounded the work.** We built the overlapping skips to show a weakness of libavcodec, and OpenH264 had it too: 1.6 cores at 30 frames/s, within all [our limits](costly-input.md).
  Charging each slice for all the picture below it would refuse x264's own sliced threads. So the codec now reports each camera's CPU time, the speaker pays one macroblock for every 2 µs beyond what the
  headers were charged, and a job carries the time that they can still afford. That holds for any codec and any trick. One such camera now takes a room to 0.83 cores over 8 s, its burst included.
- **We took one thread to be enough.** Nine cameras at 2.5 Mbit/s took it 410 ms of each 500, and six at 6 Mbit/s up to 800. With four workers the nine take 119 to 141 ms, for the same CPU time.
  But a crash then has several suspects. So they are all decoded alone from then on, and the next crash bans one. Light rooms are decoded in turn, as before.

## The scaler

| ms for one frame | our bilinear, in Go | libyuv, box | libswscale, area |
|---|---|---|---|
| 720p to a tile of six | 0.65, and it aliases | 0.54 | 0.75 |
| 360p to that tile | 0.50 | 0.36 | 0.29 |
| 720p to the whole canvas | 3.4 | 3.3 | 1.8 |

libswscale replaced ours. Its `fast_bilinear` does the first row in 0.24 ms, but skips pixels as ours did.

## The price of a room

`go test ./internal/media/real -run '^$' -bench Room -benchtime 8x`, in cores, with the feed at 15 frames/s and a noisy test pattern. Each cell is VP8, then High.

| cameras at 30 frames/s | 1 | 6 | 9 |
|---|---|---|---|
| 360p, 600 kbit/s | 0.17, 0.15 | 0.24, 0.24 | 0.33, 0.32 |
| 720p, 2.5 Mbit/s | 0.23, 0.21 | 0.62, 0.62 | 0.88, 0.94 |
| 720p, 6 Mbit/s | 0.27, 0.33 | 0.84, 1.08 | 1.10, 1.43 |

Admission charged 0.25 cores whatever the room held. It now charges 0.14, and 0.09 for each speaker, which is the middle row. Our own client costs less, as the mixer takes the
layer that the tile needs, but a seat is booked before we know who takes it. Four Chromiums with 720p cameras took 0.35 cores in the codec and 0.08 in the mixer, for a price of 0.50
(10 s on a machine that they kept 96% busy). The handheld footage was dearer than the pattern: six cameras took 0.36 to 0.40 at 360p, and 0.84 to 0.86 at 720p.
