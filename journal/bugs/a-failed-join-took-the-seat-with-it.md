# A join that gives up as it connects can take the earlier client off the air

**Found by** an independent test of the clients.

**How it showed.** One to seven of about 50 Go joins that timed out ended the earlier speaker with `not_seated`, and freed the seat.

**Cause.** The join's time runs out between the relay's end of the handshake and its own. Control has recorded the connection and dropped the earlier client, so the withdrawal frees the seat.

**Not fixed, and not yet tried.** Keep the earlier client until the later one has sent media.

**Test.** `TestAJoinThatGivesUpAtTheEndOfItsHandshakeLeavesTheSeatToTheEarlierClient`, which is expected to fail.

**Role.** Control.
