# After a recovery, a repeated change got another answer

**Found by** the audit.

**How it showed.** A room's end was answered with 200. After a recovery within the minute, the same key got `ended` or `not_found`, which say that the request changed nothing.

**Cause.** Answers are only in the ledger.

**Fix.** The ledger records when it was rebuilt. For a minute, which is how long answers outlast a room, a change of a room that it does not hold gets `unavailable`, which leaves the outcome open.

**Cost.** New changes of earlier rooms get that answer too, for that minute. Reads say at once that the room has ended.

**Test.** `TestARecoveryKeepsTheLastSegmentAndTheNewestRoom` in `e2e`.

**Role.** Control.
