# Who must confirm a change, and who must be there at a cold start?

**The rule.** A change is acknowledged once two stores, or S3, have stamped past it. A cold start waits for all stores but one, or for S3, and
for nobody else. While two stores are down a change is committed and enforced, and is answered `unavailable`.

## The problem

A cell can have two of these three ([the proof](bugs/a-rollback-in-an-outage-undid-a-kick.md)):

1. Changes are acknowledged while two stores are down.
2. No acknowledged change is undone when all control disks are rolled back.
3. It starts from its control nodes and stores alone.

Until format 5 it had the first two. Up to five relays, mixers and edges stood in for the stores, as a second quorum with its own joint
reconfiguration. So a cell in containers without volumes needed its operator after every full stop, and every change of format is one. The
stand-ins also had bugs of their own: [they kept a cell down](bugs/the-stand-ins-kept-a-cell-down.md), [our compose file lost their
folders](bugs/the-compose-file-lost-the-stand-ins-folders.md), and [an unused cell had none](bugs/an-unused-cell-has-no-stand-ins.md).

## Options

| give up | cost |
|---|---|
| 2 | A restore brings a kicked speaker back. That is a wrong answer. |
| 3 | An outage with no end until a person comes. Its code is in 3298f5c. |
| **1** | Time, in an outage in which no feed moves and no room opens anyway. A kick still takes the speaker off the air at once. An invitation gives no token, and a join no answer, until the stores are back. |

## What else changed with it

- **Only stores vouch.** A doubt used to last a further second if any listed node had not spoken, so one dead relay delayed every cold start.
- **The other roles keep their stamps, and may object.** We thought of keeping only the cell's name in them. But they are the only evidence when
  the stores are restored together with the control disks, and nothing waits for them.
- **Rounds overlap.** The stand-ins also answered for a slow store after 0.4 s. Without them a change waited for the round under way and then for
  its own. A round now holds up the next for 100 ms at most: with one store dead and another answering in 600 ms, a change waits 700 ms, where
  two rounds are 1,200 (`TestAChangeDoesNotQueueBehindASlowStoresRound`, in virtual time).
- **A store confirms only under its own name.** One that had taken over another's address would have counted twice.

## A wrong guess

We expected the ledger's key for each reboot to go with the stand-ins. It did not, since stores and control nodes reboot too. That took
[timelines](stamps.md#timelines).

## Tests

`TestACellStartsByItselfWithOnlyItsControlNodesAndStoresIntact`, and `TestOnlyTwoStoresWitnessAChange` in `internal/node`. The three tests of a rollback in an outage
of the stores now want the kick to be in force and unacknowledged in the outage, acknowledged after it, and then never undone. No test gives the operator's word any more.
