# Layouts, names, images and timed messages

**The rule.** The layout is a field of the seats. The mixer renders each name and image once, as a sprite in the canvas's own colour format, and sends it to
the room's codec once. The codec paints layers. A message waits in the seats until the head says that a saved part has it.

## The problem

A real feed was a grid of whoever had a picture in that frame. A host with an upright phone filled 7% of a viewer's, a guest with no camera had no tile, and nobody had a name.
A page could not know who was where, or tie a poll to a moment of a feed that it shows seconds late.

## Where text is drawn

| option | |
|---|---|
| FFmpeg's `drawtext` in the codec | The sandbox would need the font files, and a stranger's name would reach C and a filter's own syntax. Not built. |
| In the page, from the feed's events | Free, but a download, a thumbnail or a stock player would have no names. The events allow it all the same, with `hide_names`. |
| **go-text/typesetting in the mixer** | Pure Go, with HarfBuzz's shaping and the bidirectional algorithm. The codec gets only samples. |

Embedding the fonts would add about 140 MB, the size of Debian's three Noto packages. So one small font is built in, and the machine's are indexed only when a name needs them.
A name is set in the built-in font only if that has all of it, or "Nguyễn" would have one letter from another.
The fuzzer found that a paragraph separator in a name made the line wrapper panic. Separators are now spaces, and the renderer survives a panic.
After that, 21,709 random names from all of Unicode took at most 51 ms each, and left 129 MB of fonts loaded.

| on one core | time | the mixer's heap afterwards |
|---|---|---|
| a Latin label | 0.4 to 1.2 ms | |
| the first that needs the machine's fonts | 75 ms, or 31 with the index from an earlier run (the files were in the page cache) | 2 MB |
| the first in CJK; then the first emoji | 7 ms; 12 ms | 22 MB; 33 MB |
| a background, from an image of 1,920 pixels | 68 to 104 ms | |

So text is never worth waiting long for, and an image may be. One goroutine for each room renders text first. A part waits for it 250 ms at most, and only once.
With no wait, each change of layout would show first without its labels. With an unbounded one, a dead store would hold the feed for the sake of a logo.
The sprites belong to the room and not to its encoder, which every refused commit replaces.

## Painting

While the layers stay the same, only new video is copied, and what lies above it is blended again, clipped to that tile. A property test compares that with painting each frame afresh.
`BenchmarkPaint`, six moving cameras at 720p, three runs on shared cores:

| | µs a frame | of a core at 30 frames/s |
|---|---|---|
| tiles alone | 52 to 58 | 0.2% |
| with six labels, a logo and a talker's frame | 160 to 194 | 0.5 to 0.6% |

The blend is a plain loop over bytes. Vector code could save most of the 0.35%, which was not worth assembly. Sprites that nothing has changed under are not touched.

Tiles used to move whenever a camera's picture came or went. They now follow who is on air, so a stalled camera shows an avatar and moves nobody.
At first the tiles came from the seats as they were when a part was composed. An audit's record then showed a name up to 0.7 s before its unmute, as a part is composed after its time.
A tile now begins where its speaker's media may.
A speaker with no name has a plain card. An empty coloured disc said nothing, and looked like a picture to the tests that watch for a missing camera.

## Images

| option | |
|---|---|
| In the ledger | Megabytes in etcd, and in each backup of it. |
| As uploaded, decoded by each mixer | A broken or huge file would be found by the room's mixer, again after each failover, and its GPS tags would be kept. |
| **Decoded once by control, and saved in a pack** | The caller gets the error. The pack has the room's label, so deletion, repair and S3 need nothing new. |

The cost is that a control node decodes strangers' files. It does one at a time, for a quarter of its time at most, after it has checked the size in the header.
24 million pixels took 1.0 s as a JPEG, 1.1 s as a progressive one, 1.0 s as a WebP and 0.3 s as a PNG, and the process peaked at 310 MB.
With 20 such uploads at once at one node of a cell on four cores, 16 were done within 19 s and 4 were told to try again. The slowest change of a room at that node meanwhile took 113 ms.
The scaling uses all cores for a moment, which is the likely cause. It was not traced.

Two things were wrong at first sight. Go's WebP decoder returns lossy samples in limited range as an `image.YCbCr`, which means full range, so they are expanded.
And scaling to cover before cropping, as the imaging library's `Fill` may, takes gigabytes for a strip of one pixel, so the crop comes first.

## Messages

A message must be in the feed once, through refusals and failovers, without holding up a commit.

| option | |
|---|---|
| Put it in the part that covers its time | A mixer that hears of it late loses it. |
| Fence commits with it, as an exit does | Exact, but each message could cost a refused part and a keyframe. |
| Keep it in the seats for a fixed time | The time must outlast any outage, and every change rewrites the seats. |
| **Commit the version of the last one sent, in the head** | Exactly once, and control drops what the head has passed. It costs a room with no messages nothing. |

Twelve messages, with the mixer killed after the sixth, were at frames from 33 ms before their calls began to 1 ms after: the frame that covers the moment.
Sent through two control nodes, 2 of 130 were dated before the one ahead of them, so a frame is now never earlier than the last message's.

ID3 in `emsg` is what Apple's HLS, hls.js and Shaka share. We guessed that Shaka would surface it by default. With HLS it reads no `emsg` until `dispatchAllEmsgBoxes` is set,
as no playlist can declare a scheme. `EXT-X-DATERANGE` would need no setting, but would grow every playlist, and be absent from a download.
