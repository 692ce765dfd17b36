# A second device's speech was dated by the first one's clock

**Found by** an independent check of clients' histories: a speaker came back on a poor link, from a device whose clock was 6 s behind, and their track had that speech 6 s early.

**Cause.** All of a speaker's streams shared one estimator, which ties the sender's clock to the room's. A packet of unbounded age never contradicts an earlier date.

**Fix.** The keeper shares an estimator only among the streams that follow one join. One for each stream would lose what dates a queue after a move between relays.

**Cost.** Speech that is queued from the very start of a rejoin is dated by its relay alone, as on a first join.

**Not covered.** Eight bits of a stream's name are a hash of its client's, so a device that replaces another without a leave has its own estimator too. That fails if neither names a `client`, and for one pair in 256. The live mix still has one estimator for each speaker.
The whole hash of the name goes only to the other relay, so a mend needs it in the log and in uploads. A stream's name has no bits to spare, and an unbounded packet's slack is no lower bound that could refute the wrong date. Neither has been tried.

**Test.** `go test ./internal/mixer/leftover -run NotDatedByTheLast`. The case of a collision is expected to fail.

**Role.** Mixer.
