# A second device's speech was dated by the first one's clock

**Found by** an independent check of clients' histories: a speaker came back on a poor link, from a device whose clock was 6 s behind, and their track had that speech 6 s early.

**Cause.** All of a speaker's streams shared one estimator, which ties the sender's clock to the room's. A packet of unbounded age never contradicts an earlier date.

**Fix.** The keeper shares an estimator only among the streams that follow one join. One for each stream would lose what dates a queue after a move between relays.

**Cost.** Speech that is queued from the very start of a rejoin is dated by its relay alone, as on a first join.

**Not covered.** A device that replaces another without a leave still looks like a step of the sender's clock. The live mix still has one estimator for each speaker.

**Test.** `TestSpeechAfterARejoinIsNotDatedByTheLastDevicesClock`.
