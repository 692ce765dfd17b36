# Which changes must refuse a write?

**The rule.** Only a change that takes someone off the air, or ends the room, refuses the parts under way. Since [the commit log](commit-log.md), the mixer confirms such a change in place of a compare in each commit. Openings race on one of eight keys while the cell has room to spare.

Two compares were wider than what they guard. Both were harmless on one machine, and both broke a promise once the ledger was
far away or busy.

## A commit, and the seats

With two sites 80 ms apart, some feeds took over 5 s to start. A commit compared the revision of the room's seats, so *any* change
refused the parts under way. A room of nine fills with 17 changes, one after another, each 170 ms after the last. That is less than
a part takes from its cut to its commit, so nothing was announced until the room was full. A host who invited guests quickly enough
could have stopped their own feed.

The compare exists so that nobody is shown after going off the air. Only a change that does that, or ends the room, now writes the
key `exits/ROOM`, and a commit compares that. It is still two compares for each head. Both builds ran at the same time, on like
machines, with the same 60 rooms:

| | feeds that started late | the latest | commits refused by one mixer in the first 45 s |
|---|---|---|---|
| [any change refuses](runs/peak-two-sites-failed-b.json), 8c348e0 | 8 | at least 8.2 s | 141 |
| [only an exit does](runs/peak-two-sites.json) | 0 | | 43 |

The 11 late starts at 8,000 rooms probably had the same cause. A run of kicks or mutes that is faster than a commit still holds the
feed, as it must.

## An opening, and every other opening

All that took capacity compared and wrote one key, so that no desk admitted by a stale account. Of the desks that met, one won, and
the rest tried again. With six desks and 133 openings a second, four openings lost for over a second.

| option | why not |
|---|---|
| One desk opens all rooms | It needs a leader among the control nodes, and a failover. |
| A quota for each desk | A desk whose mirror has stopped spends a quota that the others have since taken back. |
| Winners wait, so that losers get a turn | The wait still grows with the desks, and with the distance to the ledger. |
| **Eight keys** | |

A round draws one of eight keys, and compares and writes only that. Take the newest view by which anything was admitted. After it, each
key was written at most once, since a second writer must have seen the first. So that view misses at most eight rounds. A round may
use one key if it takes at most 1/32 of any gauge and leaves a quarter free. Otherwise it compares and writes all eight, which is the old
rule. Nothing can overshoot, and a cell that is over three quarters full contends as before.
