# How does a cell know that it is full?

## The problem

Admission must need no tuning, keep enough free for a node to die, and stand up to a flood
that asks for a thousand rooms in three seconds, which is faster than anything can be
measured. It must also not be what limits `main.yaml`.

## What we chose

A room has a list price whose shape alone has to be right. The ratio of the CPU that a role
uses to the list price of its seated speakers scales it. We do that for a role and not for
each node: a relay's cost per room falls as it fills, so a lighter node would look dearer
and be given still less.

## What it took

All runs are `overload.yaml`, seed 10: three relays and three mixers of one core each, on a
shared machine. The relays got cheaper between runs too, so the rows are not a clean comparison.

| admission | rooms | relay cores before, after the kill | outcome |
|---|---|---|---|
| CPU against the seats of the same moment, up to 90% | 312 | 2.1, 1.95 of 2 | most promises broke, and the lab fell behind too |
| against the seats of 1.5 s before, up to 85% | 208 | 1.56, 1.46 to 1.76 | video 96% in time; a join p99 2.7 s |
| and openings and new standbys paced | 281 | 1.46, 1.35 to 1.67 | only the join p99 broke, 2.5 s |
| the same, with a bug in a slot's first packets fixed | 196 | 1.19, 1.06 to 1.24 | **passed**; a join p99 1.2 s |

- **The meter fooled itself.** Seats are taken at once and their CPU shows 1.5 s later, so
  during a flood rooms looked cheaper by the moment. It let in 312 where the cost that it had
  measured before the flood allowed about 180.
- **A saturated node looks efficient**, since it cannot use more than its cores. So the limit
  times the guests' margin has to stay under 100%.
- **A handshake costs a relay about 1.7 ms** (from its CPU during the flood). Standbys at 15
  rooms a second took a fifth of a core that was 80% busy, by that figure. Now a busy relay gets fewer.
- **We blamed the slow joins on the flood, wrongly.** At five rooms a second and 5% loss the
  p99 was 2.5 s too. A listener threw away part of the burst with which a slot opens, and with
  that fixed it was 1.6 s. Asking sooner for a keyframe gained nothing (1.8 s) and was dropped.
  We kept the pacing of openings, but its 0.4 s is cautious and has not been tuned since.
- **Opening rooms is work that passes.** At 40 rooms a second control used 2.85 cores. Starting
  a round at most every 25 ms made that 2.05, for a median change of 26 ms in place of 9 to 16.
  What is left no longer counts against the cores that control shares.

The number admitted varies from run to run, because it is extrapolated from 50 rooms and
because small rooms slip through where large ones are refused.

## It admitted too much

The full `overload.yaml` then failed, four times in four, and lowering the relays' limit from 85% to 72% (1ee515c) had seemed to change
nothing. We had judged that from runs that shared their cores with the test suite. What settled it was a line every two seconds, with each
relay's CPU beside admission's own estimate. There were three causes.

- **The margins multiplied.** 85%, times the 1.05 to 1.2 that guests were allowed, left the survivors of a death at 94% on average. And the
  same rooms cost up to 30% more or less from one minute to the next.
- **A relay at 100% did not slow down, it collapsed.** That was the largest cause, and has [its own entry](falling-behind.md).
- **The meter misread rooms that were opening**, in both directions. See below.

| relays' limit, and what else had changed | seeds | most rooms | outcome |
|---|---|---|---|
| 85% | 10 | 259 | invalid, and five promises broke |
| 74%, handshakes measured, shedding | 10 | 296 | failed: `speaker_delay`, one slow join |
| 70% | 10, 11, 12, 13 | 293 to 322 | all failed; 12 was invalid, and 13 shared a relay's core with a benchmark |
| 70%, [prefetching](prefetching.md) | 10, 11, 12; 10 on a quiet machine | 271 to 303 | 10 passed both times; 11 and 12 failed |
| 70%, no collapse, the meter below, a flood's guests stop at 100% | 10, 11, 12, 13 | 284 to 306 | **all passed** |

All but one ran on 14 cores of a machine whose other cores were busy. [runs/](runs/README.md) has the final code's.

### It still failed now and then

Of the next six runs, five passed. Seed 1004 did not, with another run on the machine's other 16 cores. It admitted 315 rooms, and the
survivors of the death ran at 70 to 79%, as planned. Then for 8 s the same rooms cost a fifth more, one relay reached 95%, and it shed 39 rooms. 230
per-speaker floors of `speaker_delay` broke. The feeds stayed whole.

We suspected the new standbys that are made just then. But a relay that busy is handed two a second, which is 2% of its core, and the same rise comes
with no death at all. It is the host's. There were two ways to leave more room for it.

| | more room | the price |
|---|---|---|
| a limit of 62% (by calculation) | 13% | an eighth of all rooms, always |
| **[a loop that gets cheaper when it is behind](falling-behind.md#a-reserve-for-a-bad-moment)** | 16% | 40 ms of delay, while it is behind |

A full cell that has lost a relay now lasts until its rooms cost about 1.6 times what they did when they were let in. That is a margin, not a proof: with the
machine's other cores busy we once saw one relay's cost double, which it would not have covered. [runs/](runs/README.md) has the runs since.

### What does a room cost while rooms are opening?

An opening costs a relay what the room will in 3 to 6 s: handshakes, probes, and memory that is touched for the first time. It costs a mixer
about 1.3 s. Neither figure is the same on two machines.

1. Taking 1.7 ms off for each handshake made rooms look a fifth cheaper in the first two seconds of a flood.
2. Taking off whatever the loops did not account for (72110c8) made them a third too dear in `main.yaml`'s ramp, since much of an opening's
   cost is inside the loops. It refused from room 492 on, where 628 later used 63% of the cores.
3. **Keeping the last settled reading, as far as the new ones allow.**

The last gives up on knowing the cost of an opening. A reading bounds the truth: no more than all the CPU, and no less than what is left if
openings were as dear as they can be. Within those bounds the meter keeps to what it measured when nothing was opening, or to the list price.
So it needs nothing from the nodes but their CPU time, and serves for mixers as well.

### Mixers, and what is given up

[`overload-mixers.yaml`](../scenarios/extra/overload-mixers.yaml) fills the mixers and kills one. It passed twice with a limit of 92%, but the survivor
ran at 90 to 95%, and older rooms' guests may add a tenth. So the limit is 88%.

With admission off, `overload.yaml` passed with 250 rooms and 1,562 speakers on average, and at 290 it was invalid and broke `speaker_delay`, with
a relay at 100%. That is one run each, on the same 14 cores. With admission, the four runs above averaged 1,432 to 1,478 speakers, in more and smaller
rooms. So it admits over 100% of the rooms, and 80 to 90% of the speakers, where the target was 70%.

## Guests, and a flood

A flood's guests press against whatever ceiling they have, so the guests of earlier rooms need
a higher one. Ranking rooms by how full the cell was when they opened is not enough: the flood's
first room opens at the same fill as the last room before it. So most of the margin goes by how
long before the newest room a room opened. The first 5 s of that earn nothing, since a flood's own rooms are admitted over
a few seconds ([figures](corrections-to-the-lab.md#bounds-that-had-been-widened)). A flood that starts the moment the others have opened,
or trickles in for a minute, is told apart only weakly.

Guests are never refused for load that was admitted already, however the meter has wavered since.
