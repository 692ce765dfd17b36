# Are the lower renditions always encoded? (trade-off 14)

**The rule:** the mixer encodes every rung of every part, whether or not anyone watches.

## The problem

Many rooms have no viewer on a slow link at most times. Their 360p then costs a mixer's CPU, and a sixth of the stores' space, for nobody.

## Both sides

The other side saves only the 720p. A `Transcoder` decodes each saved part in a sandboxed codec, encodes 360p from it, and copies the audio. Commit `201a13ad` has it, with
`BenchmarkLowerRungs`. It was run on the parts of [the benchmark's room of six](room-cost.md), and was not wired into an edge. Three runs, alternately, on two cores of a busy EPYC:

| | always | while watched |
|---|---|---|
| cores, with nobody on 360p | 0.305, 0.310, 0.340 | 0.255, 0.296, 0.299 |
| more cores for each place that makes it | none | 0.099, 0.104, 0.103 |
| 360p at 343 kbit/s: PSNR, SSIM | 35.81 dB, 0.9524 | 35.62 dB, 0.9508 |
| later for each part | 0 | 40 to 43 ms |
| a first viewer waits | 0 | 74 to 97 ms, and 40 more in mid-segment (calculated) |
| stored, one copy (calculated) | 322 KB/s | 268 |

## The choice

Always. Leaving the rung out saves about 0.035 cores, and making it again costs three times that, since the 720p must be decoded. So it pays only if 360p is watched for under
a third of the time, and at one edge. A room of twenty viewers on phones is past that, and each further edge, and each replay, pays again.

The rest weighs the same way. An announced part never changes, and two edges with different builds of x264 would give one URL different bytes, unless one made it and it was
committed after all. Edges would need FFmpeg and its sandbox. And viewers fall to 360p together, when a network is in trouble, which is when the work would begin.

An operator whose viewers all have good links gets the saving with [a ladder of one rung](../docs/guides/layouts.md#renditions).

## Wrong guesses

- We expected a second generation to look clearly worse. It lost 0.2 dB.
- We expected the rung to be a quarter of a room, as it is of the pixels. It is a ninth, since decoding and audio are nearly half.
