# A kick just after a fresh offer dropped what waited on the earlier connection

**Found by** an independent test of the speakers' media, and by a review of the design.

**How it showed.** A client replaced its connection, and lost its seat before the new one had carried RTP. All that waited on the earlier connection was dropped, with its packets in flight: 3 packets of sound and 47 pictures from on air.

**Cause.** Only the seat's newest connection kept the speaker's timeline as it began to close. The earlier one was flushed against the seat's timeline, which by then was the next speaker's, and empty.

**Fix.** Each connection has its speaker's timeline from its start, and a connection that begins to close takes the one that it has replaced along.

**Cost.** None.

**Test.** `TestAKickJustAfterAFreshOfferLosesNothingThatWaitsOnTheEarlierConnection`, which lost 70 of 105 frames before the fix.

**Role.** Relay.
