# A client that connected again lost speech on a connection that worked

**Found by** a measurement of dead downlinks.

**How it showed.** A Chromium's downlink was dead for some seconds, and its uplink worked. As the downlink came back, the recording lacked 100 to 130 ms of its speech in about half the cuts, and once 480 ms.

**Cause.** A client that hears no relay offers afresh beside its old connections. The relay closed the old one as its own side of the new handshake ended. The client switches only when the last flight has come,
which is a round trip later, or a retransmission if it is lost. What it sent meanwhile was dropped.

**Fix.** If the old connection is the same client's and is sending, the relay goes on taking its RTP until the new one has some, for 3 s at most. It is closed with the new one, and answers nothing.

**Cost.** Such a seat holds three connections for that moment, where it held two.

**Test.** `TestAClientThatConnectsAgainIsHeardUntilItSwitches` and `TestAReplacedConnectionIsNotHeardForLong` in internal/relay.

**Role.** Relay.
