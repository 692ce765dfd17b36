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
because small rooms slip through where large ones are refused. We have not yet found what the
same cell carries with admission off.

## It still admits too much

**The full `overload.yaml` fails.** At 10991cf, seed 10 admitted 268 rooms with 2,074 speakers, the relays ran at 86% after the kill, and
`speaker_delay` broke. We guessed that the limit was simply too high, and 1ee515c lowered the relays' from 85% to 72%.

That guess was wrong, or not enough. Seeds 10, 1001 and 1002 [all failed](runs/README.md), the last two badly, with speakers' gaps of over 5 s
after the relay's death. The mean number of rooms did not even fall: 242 to 252, against 233. The test suite ran on the same machine, which may have
made these runs worse, but the lab's own lag was within its limit, so they count. Since it bought nothing that we could show, the limit is 85% again; 1ee515c holds the other.

The next things to look at, neither yet tested: whether the meter still reads rooms as too cheap during a flood, since the limit moved the count so
little; and whether the dead relay's rooms fall evenly on the others, since admission counts only the sum.

## Guests, and a flood

A flood's guests press against whatever ceiling they have, so the guests of earlier rooms need
a higher one. Ranking rooms by how full the cell was when they opened is not enough: the flood's
first room opens at the same fill as the last room before it. So most of the margin goes by how
long before the newest room a room opened. A flood that starts the moment the others have opened,
or trickles in for a minute, is told apart only weakly.

Guests are never refused for load that was admitted already, however the meter has wavered since.
