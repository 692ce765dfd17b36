# How do free-running cameras and microphones meet a feed's fixed grid?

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

## A change of relay has no common numbering

A speaker's two connections number their packets apart, and two relays' estimates of capture time differ. Ordered by
those alone, with one relay 150 ms off, the test's sound went from packet 701 back to 694. The synthetic stamp would
settle it, but a real camera has none, so the mixer may not look.

Our first rule was that a frame from another stream must be 200 ms later than the last one mixed. After a relay's death
that is free, since the speaker was silent for longer. But it cut 200 ms out of every speaker at a drain, which is meant
to be invisible, and 200 was only a guess at how far relays disagree. The better rule uses the fact that a speaker sends
on one stream at a time: a frame from another stream lies before or after the *whole stretch* that the feed is in. So we
measure from the start of that stretch, and can afford 600 ms, which is the most that two estimates within the promise
can differ. A move between relays that agree now loses nothing, and otherwise only the overlap of their estimates.

That was not the end of it. Sound comes in short stretches, and in a run with a drain four speakers who had begun to talk
just before their move lost up to 560 ms, which put them under the promised 95%. So sound now also takes the picture's word
for a move: a camera runs all the time, and shows which stream came after which.

And we were wrong to lean on one promise to keep another. With 2,000 rooms on machines whose links saturated, queues grew
to seconds, speakers flapped between relays, estimates were out by more than 600 ms, and frames ran backward 639 times in
one run. The order now also needs the word of the sender's own clock, which the relay passes on from sender reports and
which no queue can move. That clock may step or lie, so it can only veto. `TestNothingRunsBackwardHoweverWrongTheRelaysAre`
fails within its first second without it. In `scenarios/extra/flapping.yaml`, with 720 speakers on such links, nothing then ran
backward, though 56 frames were still mixed more than 300 ms from their capture. We did not run it before the change.

## A track's first packets are stamped worst

We first took the relay's capture times as final. In four of six runs on a starved machine `content` then broke, with
sound from a good link mixed 82 to 95 ms late in the cases that we read. A relay maps a track by its quickest packet so
far, and for a track's first packets there is none: if they were held up, they are stamped late, and the estimate took
a second to come down. The same slow descent also squeezed packets out: 0.1% of all sound was missing from the feed.

The mixer works some hundreds of milliseconds behind, so it knows better than the relay could. The relay's estimate now comes down at once,
and the mixer re-times whatever is still waiting by the newest packet of the same track, only ever to earlier. In the
next such run, of 210 rooms on clean links with the lab lagging by 37 ms, `content` held and 1 packet of 318,180 was
missing. Before, on clean links, it was 39 of 207,219 and 208 of 283,640. It is no cure for a sender that is late for
seconds on end: with the lab lagging by 68 ms, `content` still broke.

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
