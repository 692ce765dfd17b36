# An old encoder's DELETE freed the seat of the one that had replaced it

**Found by** a tester of the speakers' path and a tester of the clients.

**How it showed.** Two encoders post with one token, and the second replaces the first. The first is then stopped, and its `DELETE` takes
the second off the air.

**Cause.** All sessions of a speaker had one URL.

**Fix.** A session's `Location` names it, and the room's tally says which session has each seat: that of the speaker's latest join, by any
client, even one that was refused as `seated`. The `DELETE` of another session gets 409. One without a session frees the seat as before. A
second tester of control broke two earlier tries. With the seat handed over only once the relay had answered, the old `DELETE` often came in
between, and the new offer got 409. With it handed over at the join, an offer that the relay refused kept the connected session from
leaving. So such a refusal is recorded, and the earlier session may then leave too.

**Cost.** If the relay does not answer a later offer, nobody knows which session it has. The earlier one's `DELETE` then gets 409, and its
seat times out. `TestWHIPTakesASeatOnlyWithASession` expects the new `Location`.

**Test.** `TestTheEndOfAnOldSessionLeavesTheSeatToTheNewOne`, `TestAnOfferThatMeetsTheEndOfTheOldSessionIsTaken` and
`TestASessionCanStillLeaveAfterTheRelayHasRefusedLaterOffers`.

**Role.** Control.
