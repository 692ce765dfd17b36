# A loop's step ends after 5 ms of ticks

**The rule.** Once a step has ticked rooms for 5 ms, the other rooms that are due wait for the next step, which begins at once. No room is put off for over 20 ms, and none on a loop that is late.

## The problem

A relay's steps were either under 2 ms or 10 to 100 ms long. A room is due one tick after its last, so rooms that were ticked in one step are due in one step again. Each delay of the loop joins more of them, and nothing parts them.
So a loop that was 70% busy left its socket unread for up to 100 ms, and a NACK waited for all of that. Past 40 ms the loop counted as late and withheld video, although it had time to spare.

## Options

| option | verdict |
|---|---|
| a fixed phase for each room | Rejected. A late tick would be followed by an early one, and a busy loop saves CPU because its ticks slip. |
| at most twice the fair number of rooms in a step | Rejected. It would delay the rooms of a nearly empty loop for nothing. |
| **end the step by time** | Kept. The rooms leave as soon as they did, and the socket is read between them. |
| the same, with no limit on a room's wait | Rejected. The socket would always be read in time, so an overloaded loop would never shed, and its newest rooms would get no audio. |

## Figures

One relay of one core carried 115 rooms of `main.yaml`'s sizes and links, with no faults. The builds took turns, on two seeds. All four runs were valid and passed.

| | before | after |
|---|---|---|
| video between speakers at p50, ms | 174, 172 | 165, 166 |
| at p99 | 338, 331 | **319, 324** |
| audio at p99 | 334, 329 | 316, 320 |
| frames of video that missed 400 ms, of 1.27 million | 1,257, 882 | 626, 756 |
| steps of over 25 ms | 165, 88 | 1, 24 |
| the relay's cores | 0.74, 0.69 | 0.66, 0.74 |

So it gains about 13 ms of the speakers' p99, and its cost in CPU is within the noise. With 32 rooms, whose steps were short already, it changed nothing. We did not measure whether a relay now carries more rooms before it sheds.

## Thin rooms on more loops

A loop is meant for a quarter of a core of rooms, so that it can take a failover's keyframes on a core that it shares. Thin rooms weighed a third of standard ones, and 100 of them took 0.3 cores of one loop.
They now weigh half. That changes only relays of over four cores, and was not measured alone.

## Ticks on idle trunks

Every loop ticked on every trunk, 20 times a second for a mixer, and each tick was a TLS write. In `storm.yaml` the three relays have 96 loops, of which about half have no room. We calculate 8,000 needless writes a second.
Only the first four loops now tick on a trunk where they have no subscription, and a writer that is behind sends all small batches that wait in one system call. Neither was measured alone.

## Long gaps in an overloaded run come from the lab

In invalid storms, a few listeners lost all video for 5 to 10 s. We suspected that a late loop takes its own delay for a queue on the listener's link, and stopped each side in turn, for 80 to 220 ms at a time over 6 s, in a run of 100 rooms.
With the relay stopped, its rooms moved to their standbys, one estimate was cut, and the longest gap was 1.1 s. With the lab's worker stopped, 441 estimates were cut, and gaps reached 12 s.
So those gaps follow from clients that stall, whose receiver reports look like congestion. We changed nothing.
