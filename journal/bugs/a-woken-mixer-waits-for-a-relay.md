# A mixer that woke held a feed for a relay that it did not need

**Found by** a tester of the feed's waits.

**How it showed.** A mixer was cut off from one of a room's relays, which the other covered for, and was then paused for 8 s. The feed held until the cut was mended, in 6 runs of 10. Before feeds waited for their relays, it went on after 6 to 11 s.

**Cause.** A feed that is far behind waits for a posted relay until another offers a replay from long ago. This mixer had the packets in its sockets, and asked for none.

**Attempt.** The wait was made to end when one relay had delivered the speakers of both. That also let a feed go on without the only archive, which loses speech, so it was undone.

**Fix.** A feed that is that far behind, and would wait for a relay, subscribes anew at the other, once. That then says where its replay goes on, and [vouches for no more than it has](a-standby-in-use-was-not-waited-for.md).
A rewind of every feed that is far behind would have replayed each backlog after an outage for nothing.

**Cost.** One more replay for each such room.

**Test.** `TestAFeedThatIsFarBehindAndHasItsPacketsPassesAStandbyThatIsCutOff` in internal/mixer, whose primary now offers a replay when it is asked for one.

**Role.** Mixer.
