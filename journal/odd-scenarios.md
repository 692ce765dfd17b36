# What do scenarios unlike the frozen ones find?

The frozen files put each fault on one role, in one way. We wrote eight that do otherwise, and had `kitelab random`
draw 44. All are small: at most 19 standard rooms, on about two cores. They ran while the code was still changing.

## Written by hand

| file in `scenarios/extra/` | runs, in order | what it found |
|---|---|---|
| `frozen` | failed, passed | A speaker that drew a paused control node took 6.1 s to join. The stream of signals is now asked of the next node too after 400 ms. |
| `harmless` | failed, failed, passed | With 200 ms added to the leader's syncs, changes took 1.4 s. Then: talk that began just before a move between relays lost 520 ms in the feed. |
| `alone` | failed, passed, passed | Two mistakes of the lab's: see [reading-the-promises.md](reading-the-promises.md) and [a-light-viewer.md](a-light-viewer.md). |
| `dominoes` | invalid, passed, passed | The viewer could go back and forth between two dead edges. |
| `odd-links` | failed, passed | The viewer could not keep up on a good link. |
| `splits` | passed | |
| `hasty` | passed, passed | |
| `degraded-badly` | failed, failed, passed | See below. The pass proves little: the follower that it degrades happened to be leading. |

## Drawn at random

Forty passed and four failed. The files of those are kept, as `random-N.yaml`.

| seed | what broke | since |
|---|---|---|
| 2 | Beside one guest with a 400 kbit/s cap, pictures between good links were lost. Listeners asked for the holes in that guest's sound, the relay charged them for each request although it had nothing to send, and their resends ran out. In the relay's own test, 91% of the pictures came in time. | Fixed: 100%, and the file passes. |
| 10 | A join just after a relay's restart took 2.7 s. Offers failed one after another, and by our reading each on a kept connection to the relay's last life. | Fixed, and the file passes. |
| 11 | A mixer with 5% loss towards the other nodes fell behind until viewers stalled. One packet of 49 was also lost: the last of a speaker's first talk spurt, which was too short to show a cadence. | A mixer that limps now loses its rooms, and the file passes. The lost packet is not fixed. |
| 7 | One of two stores is paused, and every feed stops. | **Fails still.** |

The seeds were 1 to 34, 37 to 43, and 45 to 47. For twelve of them (20, 21, 24 to 26, 28, 30, 31, 38, 40, 42, 43) we
ran another file than the seed draws today, because for a while the draw left out cells of two stores. That made the
test milder, and was undone.

On the final code we drew 36 more, seeds 100 to 135, and ran them six at a time. Two failed.

| seed | what broke | what we know |
|---|---|---|
| 100 | One join or unmute of 80 took 2.12 s to show, where 2 are promised. | It failed three runs of three, always for the same speaker and by 2.12 to 2.15 s, but not always at the same moment. They had connected in 0.3 s, so it is an unmute. [A keyframe came too soon, and the request for another was lost](unmuting.md). Fixed, and the file passes. |
| 119 | The only store is killed for 7 s. One room's feed lacks 9 pictures from 0.5 to 0.8 s before that, which is 1.2% of a small group's. | It passed a second run. We suspect that someone left the air during the outage, so that the parts in hand were refused when the relay no longer had that time. |

## What still fails

**Two stores.** One store down excuses nothing, so a cell of two would have to announce what only one disk holds. It
stops instead, and [has to](two-stores.md). Run three.

## A control node with a very bad network

This failed at first (`degraded-control.yaml`: 20% loss and 150 to 250 ms each way). It still
hears beats, so it keeps its speakers, and tells them of changes seconds late. An unmute took 5.3 s to show at one of
them, and another threw away 1.5 s of a speaker who was back on air. We tried to have a node send its speakers away
when its own beats take over 250 ms and four times another's. In one run they left one such node after 9 s and two
others not at all, probably because a beat that fails is not timed. We did not keep it.

What worked was to time what a node hears, not what it says. Each beat now carries the time at which it was sent. A node that
has heard nothing promptly for half a second, while another control node says that it has, closes its signaling streams.

| a node is behind when | run |
|---|---|
| two windows of 0.7 s in a row hold no prompt beat | failed: the degraded leader kept a speaker for 4.7 s |
| beats have been stale for 0.7 s, and another node's last report is better | passed; but a ledger that is slow for all would have had every node send its speakers away |
| another node says that it is prompt, in a beat sent 0.5 s after our last prompt one | passed, and kept |
