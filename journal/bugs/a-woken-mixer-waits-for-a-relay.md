# A mixer that wakes can hold a feed for a relay that it does not need

**Found by** a tester of the feed's waits.

**How it showed.** A mixer was cut off from one of a room's relays, which the other covered for, and was then paused for 8 s. The feed held until the cut was mended, in 6 runs of 10. Before feeds waited for their relays, it went on after 6 to 11 s.

**Cause.** A feed that is far behind waits for a posted relay until another offers a replay from long ago. This mixer had the packets in its sockets, and asked for none.

**Attempt.** The wait was made to end when one relay had delivered the speakers of both. That also let a feed go on without the only archive, which loses speech, so it was undone.
It is left to try a rewind whenever the feed is that far behind. The wait stays meanwhile, since the loss that it prevents is worse.

**Test.** `TestAFeedThatIsFarBehindAndHasItsPacketsPassesAStandbyThatIsCutOff` in internal/mixer, which is expected to fail.
