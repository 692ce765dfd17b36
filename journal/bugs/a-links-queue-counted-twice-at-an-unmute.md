# A link's queue counted twice at an unmute

**Found by** an independent test of the core.

**How it showed.** A stall of 1 to 2 s across an unmute drained at little over real time. Speech from up to 2.2 s after the unmute was saved nowhere.

**Cause.** After a return from the standby, the track's offset starts anew and has the link's queue in it. The sender's reports then show that much as a queue inside the sender. It was taken off a date that already allowed for the long round trip.

**Fix.** For a packet without bounds, a report and the round trip before it limit that allowance.
The test's loss fell from 354 and 406 packets in 9 of 10 rooms to 45 in 2. That rest was not traced. Going on air drops up to a round trip, which there is 2 s.

**Cost.** A few additions for each packet without bounds.

**Test.** `TestAQueueInTheLinkCountsOnceAfterAReturnFromTheStandby`.

**Role.** Relay.
