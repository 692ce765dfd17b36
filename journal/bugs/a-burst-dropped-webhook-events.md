# A burst dropped webhook events, and old posts followed the end

**Found by** independent tests of the API and of clients' histories.

**How it showed.** A receiver that accepted every post got 49 to 124 of 300 invitations. After a long `Retry-After`, an old event or a live state came after the end, under an id that was new to the receiver.

**Cause.** Events were only in the room's history of 64, and `state` replaced older ones. So one node could jump ahead while another slept out a pause with an older message in hand.

**Fix.** The transaction that changes the seats also puts its events in an outbox, and the one that records their delivery deletes them. No node skips an event, so a late post has an id that was accepted. No message is held through a pause, and a node that stands in keeps the room. Writing only the events that leave the history would be cheaper, but the writer no longer has their users.

A second reading found three faults in that fix.

- The writer read only the users that it needed to decide. So the `leave` of a displaced asker, and the kicks and demotions of a user's other speakers, went into the outbox with no user. It now reads those too.
- A room was retired an hour after its end, with whatever a slow receiver had yet to get. It is now kept until the receiver has also accepted nothing of it for 10 minutes.
- A control node of the build before retires a room and leaves its outbox. The store that moves the head to the catalog now deletes that, and stores are upgraded first.

Two suspicions were wrong. One change makes at most 17 events, so the history of 64 always has them. And 100 bans of 16 speakers each, with their events, fit one transaction's 128 steps.

**Cost.** With a webhook, one more key for each change, until it is delivered. Over a ledger in memory, a change took 408, 347 and 291 µs with the outbox, and 292, 261 and 259 without, with 460 allocations against 441.
Those are three alternating runs of `go test ./internal/control -run NONE -bench TheOutbox` on four cores of a busy machine. What etcd spends on the key was not measured.

**Test.** In control, `TestAReceiverFarBehindGetsEveryEventInOrder`, `TestTheOutboxNamesTheUsersWhomAChangeRemovesOnItsWay` and `TestAFullRoundOfTheLargestChangesFitsOneTransactionWithItsOutbox`.
`TestARoomIsNotRetiredWhileItsReceiverIsCatchingUp` in placement, and `TestAnOutboxThatAnOlderControlNodeHasLeftGoesWithTheHead` in the store.

**Role.** Control.
