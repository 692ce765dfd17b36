# A failed WHIP request freed the seat of the encoder's next session

**Found by** a tester of control.

**How it showed.** An encoder's first offer met a hung relay. Its second was connected at 1.2 s. At 4 s the first got 503, and the seat was
freed.

**Cause.** The request that had made the join undid it with a leave, whatever had happened since.

**Fix.** No request undoes its join. [A bad offer is refused before it](a-refused-whip-offer-made-events.md). If the relay then fails, the
answer is `unavailable`, and the seat stays for the next offer.

**Cost.** An encoder that gives up after a 503 keeps its seat until the seat timeout.

**Test.** `TestAFailedWHIPRequestLeavesALaterSessionAlone` in e2e, and `TestAWHIPRequestThatFailsLateLeavesALaterSessionAlone`.

**Role.** Control.
