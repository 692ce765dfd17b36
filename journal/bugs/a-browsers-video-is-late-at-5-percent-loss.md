# A browser's video misses its targets at 5% loss (open)

**Found by** the benchmark with real browsers.

**How it shows.** At 720p, Chromium shows video 440 to 640 ms late at p99, and freezes for up to 4 s a minute.

**Cause.** Chromium sends no FEC to our relays, so about two frames in three wait behind a retransmission on the uplink. One in 30 needs another on the downlink, and the two do not fit in 400 ms.

**Attempts.** [The journal](../mouth-to-ear.md#the-designs-for-video) has the figures of each. Jitter buffers of 100 to 220 ms left p99 at 404 to 489 ms. Repeating NACKs more often changed nothing that could be told from noise.
ULPFEC on the uplink met both targets, and held two senders of six at 180p for a whole run. That is worse, and we removed it.

**Test.** `TestChromiumsVideoIsInTimeAtFivePercentLoss` in e2e, expected to fail by chance.

**Role.** Relay.
