# The feed is BT.709

**The rule.** The feed is BT.709 in limited range, and is tagged so. The mixer reads what each stream says of its colour and shape, and the codec converts the picture after it has scaled it.

## The problem

Samples were copied as they came, into a feed with no tags. Chromium takes an untagged 720p for BT.709, while browsers send BT.601, so RGB 40, 200, 40 came out darker and bluer.
Sample aspect, orientation and VP8's scaling were ignored, and libavcodec rounded a left crop to its alignment.

## Options

| | |
|---|---|
| A BT.601 feed | Most cameras would need no conversion. But a live feed of an older format has an untagged init section, which players read as BT.709. |
| libswscale's conversion | It does not do primaries or transfers. Not measured. |
| **Our own, on the scaled tile** | One 3 by 3 matrix in fixed point. Wide gamuts and HDR go by way of linear light. |

`BenchmarkRoom`, VP8 at 360p, in cores a room, three runs each on a busy machine:

| | 3298f5c | with conversion |
|---|---|---|
| one camera | 0.153 to 0.157 | 0.169 to 0.174 |
| six | 0.224 to 0.234 | 0.232 to 0.242 |

Chromium now shows that green as 39, 200, 44 from a BT.709 camera and as 40, 201, 45 from a BT.601 one.

## What is not taken at its word

- **The primaries of standard definition.** GStreamer names SMPTE 170M's for any BT.601 video, and converts nothing. By calculation, honouring them would turn that green's red from 40 to about 60.
- **Nothing at all.** Players guess by the size. The senders that leave their video untagged, browsers and FFmpeg, use BT.601 at every size, so we do too.

VP8 has no colour of its own but BT.601, and Chromium sends BT.709 and full range in it all the same. It says so in the `color-space` header extension. The relay agrees on that, and
passes it to the mixer in six bits of the record that only audio had used. Listeners and saved tracks do not get it.

Rotation by `urn:3gpp:video-orientation` would have to reach listeners, the mixer and tracks. A sender whose offer of it is declined turns the picture itself, so we decline.
