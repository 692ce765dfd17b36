# An old encoder's DELETE freed the seat of the one that had replaced it

**Found by** a tester of the speakers' path and a tester of the clients.

**How it showed.** Two encoders post with one token, and the second replaces the first. The first is then stopped, and its `DELETE` takes
the second off the air.

**Cause.** All sessions of a speaker had one URL.

**Fix.** A session's `Location` names it, and the room's tally says which session has each seat: that of the speaker's latest join, by any
client, even one that was refused as `seated`. The `DELETE` of another session gets 409. One without a session frees the seat as before. Our
first fix handed the seat over only once the relay had answered. A second tester of control showed that the old `DELETE` then often came in
between, and the new offer got 409.

**Cost.** If a later offer gets 503, the earlier session can no longer give the seat back, and it times out.
`TestWHIPTakesASeatOnlyWithASession` expects the new `Location`.

**Test.** `TestTheEndOfAnOldSessionLeavesTheSeatToTheNewOne` and `TestAnOfferThatMeetsTheEndOfTheOldSessionIsTaken`.
