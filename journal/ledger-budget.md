# What callers may write to the ledger

**The rule.** The batcher charges each transaction's real size to one budget, which follows the smallest member's disk. While the disks are tight, a room may also keep only its share. Withdrawals are charged, and never refused.

## The problem

Three independent tests filled control disks of 256 MB, each with requests that were within their allowance: [large metadata](bugs/large-metadata-filled-the-control-disks.md), [many bans](bugs/many-bans-fill-small-control-disks.md) and [timed messages](bugs/timed-messages-filled-the-control-disks.md). The first two each got a budget that recognized its own case, and the third passed between them.

A member's disk holds its log, its database, and two reserves that each follow the database's size. So the database's file costs 3.5 times its size, and grows by 16 MB at a time. On 256 MB, it may have 34 MB before admission closes, and about 87 before the member cannot restart.
It holds two things: every version that was written in the last 10 s, and what the live rooms keep. By calculation, 100 rooms at all their allowances would keep 760 MB of answers after ten minutes, so bounding the rate alone is not enough.

## Options

| option | verdict |
|---|---|
| Count unsaved messages in the budget for large records | The next large field would pass between the budgets again. |
| A key for each message | A new format, and every other change would still be unbounded. |
| Decide the round, and undo it if it is over the budget | Deciding changes the file in place, so each refusal would take a second read. |
| **Ask whether the payer has credit, and charge the size afterwards** | Chosen. The debt is at most one write, and the batcher measures each write in any case. |
| Refuse at once when there is no credit | Fourteen callers who ban in one room would each pay for the whole record. A wait of up to 300 ms lets them share one write. |
| Refuse every room once the disks are tight | One host could stop all invitations in the cell. |
| A fixed share of kept bytes at all times | A long show on a cell with space to spare would be refused for nothing. |
| Let a member whose database has outgrown its disk start from a copy without the history | Not built. By calculation the first report's load leaves about 70 MB of log that is not yet in the database's file, and replaying that needs the space again. So the database must not get that large. |

The budget is each control node's own, so it needs no writes. With more than three nodes, each gets less.
A member now shrinks its database at the same free space at which the disks count as tight, and not only at half of that. Otherwise they would stay tight after a burst.

An independent test found that timed messages could use up a room's share of kept bytes, and so get its invitations refused. Messages and the audience now stop at half of it.

## Figures

On disks of 256 MB, 100 rooms each sent messages of 1,000 bytes, the largest metadata, invitations, spotlights, bans, a guest's switches and asks, all at their full allowances, to all three nodes. Another room invited, seated and kicked a guest every 5 s, and a new room was opened every 20 s.

| in ten minutes | |
|---|---|
| the fullest disk, with its reserves | 216 MB, from 155 |
| the database's file, and the most of it in use | 34 and 23 MB |
| the longest that the other room's feed had no new segment | 1.1 s, with segments of 1 s |
| the slowest of 62 kicks | 0.31 s |
| openings refused | 0 of 30 |
| the 100 rooms' requests that succeeded | 20,524 of 948,286 |
| the other room's invitations that were refused | 55 of 117 |

The last row is the price of so small a disk. With up to 130 rooms, a share is about 64 KB, or 200 changes, and by calculation the other room had used that after five minutes. A share twice as large would, also by calculation, let the file grow to 50 MB, which closes admission.
A first run of this length measured nothing after five minutes, since the rooms had no speakers and timed out.

## What is left

- On the smallest disks, rooms that flood can make the disks tight, and a busy honest room then reaches its share too.
- The share of kept bytes counts details that have since been deleted, so a room that has rewritten much metadata reaches it early.
- Openings, placements and images are not charged. Admission, the relays' limit on offers and a count for each room bound them.
- An etcd of the operator's reports no disk, and has no budget.
- A member whose database has outgrown its disk all the same waits until the operator gives it more space.
