# How do free-running cameras and microphones meet a feed's fixed grid?

**The rule.** Each feed frame takes a speaker's earliest video frame that the feed has not had, within half a frame interval plus 15 ms. A part is composed
300 ms after its end, and what is decoded stays until its part is committed. [Capture times](capture-times.md) has when frames were captured, and their order across relays.

`mix_complete` wants 99% of a good speaker's frames in the feed, and `content` wants none repeated, none out of order,
and all within 80 ms of each other. Cameras run at the feed's own rate, at any phase, up to 500 ppm off, and we know
their capture times only to a few milliseconds. The figures below are from the tests of `internal/mixer/align`, in
virtual time, unless they name a run.

## The nearest frame is the wrong frame

The obvious rule shows each picture in the feed frame nearest to its capture. But a drifting camera passes through every
phase, and while it stands halfway between two frames, the noise in our estimate throws its pictures to either side, two
into one frame and none into the next. So we widened each frame's window by some slack, and let it take the *earliest*
picture that the feed has not had. A picture that misses one frame then takes the next, and the rest queue up behind it.

With estimates that are up to 4 ms off either way, frames left out:

| slack | a camera exactly halfway, of 458 | an hour at +500 ppm, of 54,027 | at -500 ppm |
|---|---|---|---|
| none: the nearest frame | 123 | 1,106 | 1,095 |
| 5 ms | 0 | 27 | 0 |
| 15 ms | 0 | 27 | 0 |

The 27 are the frames that a fast camera makes beyond what the feed has room for. The nearest frame would lose 2%, twice
the promise's allowance. We took 15 ms, since a real link's estimates wander more than the test's. It keeps a picture
within 48 ms of its capture time. No packet of sound was lost in the hour.

## The deadline

The design said 500 ms, and we began with 400. Every millisecond of it puts viewers further from live, and a run of
`failover.yaml` came within 8 ms of the promised 4 s. At 300 ms, `lossy.yaml` with 70 rooms had every one of 350,930 frames
from good links in the feed and 99.99% of their sound, and from poor links 96.7% and 99.6%. Viewers were at most 3,172 ms
behind. The deadline counts from a part's end, so most of its frames have far longer.

It is now 340 ms. Going to 300 had [cost two of the aligner's tests their bounds](corrections-to-the-lab.md#bounds-that-had-been-widened), and 340 is the least that meets both.

## Decoded frames stay until they are committed

The plan was one recovery path for a takeover and a refused commit: subscribe again, and replay. But a commit is refused
whenever seats change while a part is on its way, 119 times in a run of 7,748 parts. A replay for each would decode
a second of every speaker again. So composing is a function of the cursors and of what is decoded, and nothing decoded
is dropped until its part is committed. It is still one path, which rewinds the cursors. A successor merely starts with
nothing decoded.
