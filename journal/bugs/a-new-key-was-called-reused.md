# A new key was called reused

**Found by** a tester of the runbooks.

**How it showed.** In a service that had once removed a cell, about every second drain or undrain gave a brand-new key `key_reused`. After a recovery, some keys were `unavailable` for most of a minute with all cells up.

**Cause.** A handover copied the plans of tries in flight as marks, and a mark may stand for a room in the removed cell. Registrars also came to hold rival plans: a try passed over an arbiter
whose directory differed for a moment, a drain could change the arbiter, and a recovered arbiter had lost its plan. Any rival beside a mark stopped the key.

**Fix.**

- A plan is handed over as a plan, with its age. It becomes a mark only if the cell holds a different one. Its key is still looked for in every cell, and is `key_reused` if the plan has a removed cell.
- The oldest cell is the arbiter, drained or not, and a try waits up to a second for one whose directory differs.
- A plan that has a quorum among the cells with no mark is followed in spite of rivals.

To trust a mark whose key has a young plan would be wrong: every retry of an old key records one.

**Cost.** A handover writes the last minute's plans to the ledger. While the first registrar answers with another directory, an opening with a key takes a second more. Format: plans in a handover, and a flag in each.

**Test.** `TestAHandoverDoesNotMakeANewKeyReused` and the five after it.

## What is left

A plan that got no room still became a mark after a minute, and so did a rival in a handover. [Marks now tell those](a-key-with-no-room-was-called-reused.md) from a room in a removed cell.

If no plan has a quorum, as when three tries have each reached another registrar, the key waits until the plans are forgotten. Replacing one sooner needs ballots, as in Paxos, through every handover too. That was not tried.
A recovered arbiter [no longer causes it](a-recovered-arbiter-recorded-a-rival.md).

**Role.** Control.
