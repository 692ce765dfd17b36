# How does a store know what to keep?

**The rule.** A pack is either committed or void, and a transaction of the ledger decides which, never a clock. The ledger keeps one watermark for each writer, and the few exceptions. A mixer's packs now commit through [its log](commit-log.md).

## The problem

A pack is written before it is committed. So a disk holds packs that viewers were promised, packs that never will be, and
packs whose commit is still on its way, perhaps from a mixer that has been paused for an hour. A store that comes back
empty must learn what it lacks. No clock may decide, and the ledger must not grow by ten keys a second for each mixer.

## Options

These were weighed on paper.

| | why not |
|---|---|
| Delete old packs that no head leads to | It walks every room's index, and "old" is a clock: a late commit would point at nothing. |
| Stores compare their listings | They agree on garbage as readily as on the truth, and none notices a pack that all have lost. |
| The mixer keeps one record of its packs' fates | Each commit would compare and swap it, so a mixer could have only one under way. |
| A key for each pack, for good | 864,000 keys a day for each mixer. |

## What we do

Packs are numbered by their writer. A commit marks its pack, unless the pack is void. A store makes a pack void, unless it
is marked. Both are transactions, so exactly one wins, whatever the timing; the 5 s that a store waits only spare a mixer
from mixing again. Each second the marks are swept into one number for each writer, below which everything is kept that is
not void. That number and the few void keys tell an empty disk all that it should hold.

The same marks make a timed-out commit simple. The mixer sends the same transaction again. Revisions only grow, so at most
one try advances a room, and a try that is refused finds in the answer whether an earlier one got through.

One case needed care. A zombie's pack is marked although every room in it is refused, because etcd cannot make one put
depend on any of a hundred nested compares. The mixer takes that mark back, but only if it was refused at its first try.
After a timeout, an earlier try may have committed just before a successor took the room, and the answer looks the same.

## Rot comes in company

`disks.yaml` leaves 35 s between rot on one store and the loss of another's disk. Reading a whole disk that often, for
ever, would be absurd. So a store reads at 8 MB/s, and at full speed once it has met any damage.

In our first run of it, at 100 rooms, with repair at 200 MB/s and the fast pass at 400:

| fault | packs restored | done after |
|---|---|---|
| wipe | 912 | 1.3 s from the restart |
| corrupt | 175 | 4 s, the first damage found at once |
| rewind | 2,575 | 4.3 s from the restart |

That was more than needed, and speakers on the same cores felt it. The rates are now 128 and 200 MB/s, at which
the same three took 2.1, 4 and 6.7 s.

## Would we notice a missing fsync?

We took out the file's fsync, and then the folder's, and cut the power of all three stores under 5 rooms. The lab found
106 of 275 checks of `saved` broken, and 103 of 272.

## What else disks.yaml found

`saved` held, but `hold` broke 11 times, 13 to 24 s after the power came back. A seat change during the outage
has a room's waiting parts refused, and six rooms, being over 4 s behind by then, skipped to the present instead of mixing
that time again. Their viewers had sat out the pause, got no backlog to refill their buffers from, and stalled on every
small delay after. A refused room now fills as much as any other: 7 s.

## Every run of disks.yaml so far

`saved` held in all six, over about 47,000 checks each.

| seed | cores | result |
|---|---|---|
| 5 | 6 | Invalid: the lab lagged 36 ms at p99. |
| 5 | 7 | Invalid: 35 ms, from [the stampede](cost-of-saving.md#the-stampede-after-an-outage) after the loss of power. |
| 5 | 12 | Failed on `hold`, as above. The last three runs have that fix. |
| 5 | 10 | Failed on `hold`, `live` and `capacity`, all at 116 to 118 s, when no fault was on. The ledger stood still for over a second. So did that of another cell on the same disk, in the same second, so we blame the disk, but did not prove it. |
| 51 | 10 | Passed. |
| 52 | 10 | Passed. |
