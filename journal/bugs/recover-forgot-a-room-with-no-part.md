# `kiteline recover` forgot a room that had no saved part

**Found by** a tester of the operator's tools.

**How it showed.** A room that was opened just before the ledger was lost, or while its mixer could save nothing, was unknown afterwards. Its key opened it again, though its end had been acknowledged.

**Cause.** A recovery knows rooms only from packs.

**Fix.** A control node saves a checkpoint of the room's empty head in the stores before it answers an opening.

**Cost.** Each opening takes one small pack and one more write to the ledger (not measured). While two stores are down it is answered `unavailable`, and the room is kept for a repeat of the request.

**Test.** `TestARecoveryKeepsTheLastSegmentAndTheNewestRoom` in `e2e`.

**Role.** Store.
