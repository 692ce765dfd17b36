# Where the definitions leave a choice, which do we take?

The checkers must be no laxer and no stricter than the definitions. `docs/reference/scenarios.md` lists every reading. These are
the ones that we changed after a run, each with the test that pins it.

## Stricter than the text, and corrected

**"The time until a join shows"** (7284d09). We ended it at the capture of the first picture that a listener played.
But a new listener is started from the relay's held keyframe, which was captured before the listener was connected.
The sound in between counted as lost: 181 of 10,411 packets in the first run ever made, on clean links. A join now
shows when that picture arrives, and the same file missed none.

**Frames on their way when an outage begins** (4a60b21). We let an outage reach back 500 ms, as a fault does. A frame
takes about 1.1 s to be announced, so when the only mixer died for 6 s, the 0.6 s before that counted as missing,
which was 2% of the little that was judged. Those frames were due in the outage, when only the never-excused are
judged. An outage that takes the room's mixer now reaches back 1.5 s, which is what the text gives the end of a room.

**"Seat changes in flight through that node"** (c72bd64). A join is not complete until its offer has gone through a
control node too. One whose signaling goes through a faulted node is now excused from the 2 s, and never from the 5 s.

Two more were in the viewer: see [a-light-viewer.md](a-light-viewer.md). All had
[a second reading](corrections-to-the-lab.md), which narrowed two of them.

## Laxer than the text, and corrected

**A join that takes long to show** (1d5d246). Joins in the ramp were not timed, and the time until a join shows did
not count, so a picture that first came 20 s into the run cost nothing. In `main.yaml` most joins are in the ramp.
Between good links the grace now ends after the 5 s that `seat_order` allows, and a join from the ramp that is
still missing then breaks that promise.

## What we do not take from the servers

- A picture is held if it is the same frame again. A mixer that called a late picture held would escape the 300 ms.
- Capture times come from the sender's record, not from the stamp that the feed carries.
- A playlist's dates may be 300 ms off without breaking `content`, which could hide that much distance from live. So
  `live` is corrected by each room's median error.

## Definitions that no system can meet

We left these as they are, and `kitelab random` does not draw them.

- A `degrade` or a `slow_disk` that lasts, on a role without a spare node. It excuses 3 s or nothing, and the work has
  nowhere to go. One slow store beside a dead one, of three, is the same case.
- A `wipe`, `rewind` or `corrupt` of the only store. The file is legal, and `saved` is never excused.

## `kept`

A room's record is judged and dropped when the room ends, and its tracks can be read only after the final restart. So the study keeps just the debt: for each frame that a listener had and the feed lacks,
its capture time and by when it had reached a relay, at two bytes each. A track comes back as ranges of frame numbers. Both travel in the tally, so shards need nothing more.
In 30 rooms of `main.yaml` on 4 cores, the feeds took 2.2 s to read back and all the tracks 0.65 s. Of 387,930 judgments, 16 were of frames that died with their relay.

- **When a frame reached its relay** cannot be seen by a client. We take the latest time that is possible, a link's delay before its first listener had it. That is lenient by a relay's tick, and by any repair on the way down.
- **A saved picture must decode,** from a keyframe in the same speaker's files. A delta frame alone is of no use to whoever downloads it.
- **A wrong guess.** The first version also called it a breach if a track had any frame that was not intact. The first failover found one whose stamp could not be read. A synthetic frame's first
  packet holds only that stamp, so a track rightly takes the rest for a picture. The promise does not forbid it, so such a frame now just does not count.
- **A relay that was down hands in after the restart,** and no client can tell when it has finished. So rooms that lack frames are read again every 5 s, until that brings nothing. A run with an excused loss takes 5 s longer.

**What it has found.** Behind the queues of `scenarios/extra/queued.sh`, `kept` broke in all four runs. In the 34 breaches that were traced, the frames were over a second old, and reached their relay at about the moment of their speaker's exit.
An exit trimmed by the upper bound of a frame's capture, less 300 ms, while the promise excuses 1.5 s from the true capture. [It now has a cutoff](an-exits-cutoff.md).
