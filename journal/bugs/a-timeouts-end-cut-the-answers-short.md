# A repeat lost its answer under a minute after a timeout had ended the room

**Found by** an independent test of the API.

**How it showed.** A ban succeeded, the room ended as empty, and 37 s later the ban's repeat got 410 `ended`.

**Cause.** Answers are kept for a minute after the last. An end that someone asks for is the last answer, but a timeout's is none.

**Fix.** The transaction of a timeout's end dates the room's tally, which stores of any build go by.

**Cost.** One more read for each batch of timeouts that ends a room.

**Test.** `TestAnswersAreKeptForAMinuteAfterATimeoutEndsTheRoom` in control.

**Role.** Control.
