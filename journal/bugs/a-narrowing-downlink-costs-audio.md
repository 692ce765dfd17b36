# A downlink that suddenly narrows costs a moment of audio (open)

**Found by** the benchmark with [real browsers](../bandwidth.md#with-real-browsers).

**How it shows.** A link falls from unlimited to 300 kbit/s under three cameras. Of the next 2 s of audio, 85% comes within 400 ms.

**Cause.** Video that is already on its way fills the link's queue, which then drops audio too.

**Why no estimator can mend it.** We gave the test's relay an oracle, which stops all video a fixed time after the link narrows.

| ms until all video stops | 0 | 40 | 60 | 80 | 140 | 180 | 250 | 400 |
|---|---|---|---|---|---|---|---|---|
| audio in time, % | 100 | 99 | 95 | 94 | 94 | 90 | 88 | 85 |

99% takes 40 ms. But the first packet that meets the narrow link needs 40 ms to the listener, and their feedback 40 more to come back. So the best that a relay could know of gives 94%, and it would have to act on
one late packet, which any jitter brings. Only a relay that never sends more than the narrowest link carries could do better.

**Attempts.** Cutting sooner when the queue grows fast saved a fifth of the loss, and is kept. Retransmitting the audio at once kept the queue full for 3 s. [The journal](../bandwidth.md#wrong-guesses) has both.

**Test.** `TestADownlinkThatNarrowsKeepsItsAudio` in internal/relay, expected to fail.

**Role.** Relay.
