# An encoder's queue counted twice after a pause

**Found by** an independent reading.

**How it showed.** In virtual time, a WHIP sender with a queue of 0.7 s lost about as much again after an unmute. Its timestamps had stood still in the mute, and its reports had no wall clock.

**Cause.** Until the next report, `Queued` adds what the last one showed to what the frames show. Both show a queue that formed in mid-connection.

**Fix.** The first part is only what the frames had not shown.

**Cost.** None.

**Test.** `TestAQueueThatAnEncoderShowsInTwoWaysCountsOnce`.

**Role.** Relay.
