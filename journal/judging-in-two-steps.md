# How do we judge 20,000 rooms exactly, from a record that can be carried home?

**The rule.** The process that drove a room reduces its record to exact tallies, and a second step applies the faults to the merged tallies. A run on one machine takes the same two steps.

## The problem

At 800 standard rooms the lab's listeners play about 770,000 frames a second (calculated). Across machines the faults
are applied from outside, and are known only when the run is over. Yet what a fault excuses is exact: the frames of
its own rooms, captured from 500 ms before it to 3 s after. And a whole run at the peak must fit in a few tens of
megabytes, without sampling any promise away.

## The options

The sizes of the first two are calculated, for `peak.yaml`. We built only the last.

| | size | exact? |
|---|---|---|
| Frames due and missed, for each speaker, path and second | over 100 MB before compression | No: a fault falls within a second. |
| Judge at the shard, against the faults that the file plans | small | No: faults from outside come seconds late, or not at all. |
| Keep what was sent, who was on air, and only the misses | 2.0 KB a room, measured | Yes. |

Frames with consecutive numbers are evenly spaced, so a talk spurt, or a whole run of video, is three varints. So is a
run of misses. With the spells in which each speaker was on air, that is enough to count the frames due and missed in
any set of times, afterwards, by arithmetic. Viewers are treated alike: one that met no trouble leaves only sums.

So there are two steps. A **study** reads a room's whole record in the process that drove it, and settles what no
fault excuses. A **judgment** applies the faults to the merged tallies. One machine takes the same two steps, so there
is no second path to go wrong.

## What it costs

Thirty rooms with the load of `peak.yaml`, for 190 s, with its four faults:

| for each room | |
|---|---|
| whole record, in memory | 597 KB |
| whole record, compressed | 135 KB |
| tally, compressed | 2.0 KB, which would be 41 MB for 20,000 |
| study | 2.7 ms |
| judgment | 0.07 ms |

A frame that a listener played costs two bytes: its arrival, to the millisecond, in a page indexed by frame number.

## What is not exact

Every verdict is. One figure is not: a tally keeps a histogram of delays, and not the time of each frame that was on
time. The reported percentiles therefore have the exact numbers of frames that were on time and late, with the shape
that those had before any excuse. A failover's slow but timely frames stay in the shape, which errs against us.
