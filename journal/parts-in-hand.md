# What becomes of the parts in hand, in a long outage?

**The rule now** is in [outages](outages.md): a room keeps up to 40 s of parts, not six. What follows is why refused parts are cut again, and why
rooms do not move during an outage. Both still hold.

## The problem

When nothing can be saved, each room cuts six parts and waits. The first begins about 0.8 s before the outage, in time that
no fault excuses. After 4 s the relays have forgotten it, and the mixer has the only copy. `random-119.yaml` lost 9 such
pictures in one run of two. Short files with 20 rooms made that every run, and showed two ways to lose them.

**A refusal.** Someone goes off air during the outage, so the parts are refused when it ends. We had guessed that, but not the
rest: the mixer needed no replay, and still had every picture decoded. It threw them away itself, because a feed that is over 7 s
behind skips to the present. Now the parts that were in hand are cut again, however late it is, and the skip comes after them, as
in a room that was not refused.

**A move.** The mixers find the stores, or the ledger, one by one. Control took the first as proof that the others were cut off or
dead, and moved their rooms a moment before they would have committed. Nothing stopped it from draining or rebalancing a mixer in
the middle of the outage, either.

| how to keep them through a move | |
|---|---|
| A longer replay | It costs every relay memory all the time, and some outage is always longer. |
| The old mixer hands its parts over | A new protocol, between two nodes of which one is thought to be unreachable. |
| **Do not move** | Once no mixer could save for 2 s, rooms stay with their mixers until 4 s after one can. A mixer that has restarted holds nothing, and loses its rooms at once. |

The price is that a mixer which really died in such an outage is replaced up to 4 s later. The scenarios allow 10.

## The runs

Pictures missing from the feed, of about 1,450 from the rooms whose seats change. One run is one figure.

| the outage | at first | with refused parts cut again | and no moves |
|---|---|---|---|
| the only store is killed (`outage-with-exits.yaml`) | **27** | 9, 6 | 2 |
| two stores are cut off | | **33** | 4 |
| the same, from the mixers only (`outage-of-stores.yaml`) | | **34**, and 17 of 836 in the other rooms | 0 in a run that was invalid, 0; 0 with a cut of 14 s |
| two stores are paused; are slow | | 5; 3 | |
| two control nodes are killed; all are cut off | | 0; 0, 0 | |

The bold runs failed. Two more, with all three control nodes killed and with debug logs, were invalid.

What is left is at most a picture for each speaker who goes off air in the outage. The checker excuses them back to the end of the last
announced part, and a picture taken just before that belongs to the next part, which may no longer hold them.
