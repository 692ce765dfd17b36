# A kicked guest's repeat got 403, and then 410

**Found by** an independent test of the API.

**How it showed.** A kicked guest's change was `not_invited`, and under the same key `ended` once the room was over.

**Cause.** That refusal has no record, since it stands for good. But the room's end was checked before it.

**Fix.** It is checked first. The ended room knows who was in it. Recording the refusal was the other way, and would let a kicked guest write to the ledger.

**Cost.** A kicked guest's new change is `not_invited` after the end too. The audit's models now want that.

**Test.** `TestAKickedGuestsKeyHasOneAnswerThroughABanAndTheEnd`.

**Role.** Control.
