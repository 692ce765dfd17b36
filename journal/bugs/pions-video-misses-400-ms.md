# Stock pion peers got video in 450 ms at p99

**Found by** a review of the fault tests.

**How it showed.** At 5% loss, with pion's own NACK and no RTX, p99 was 444 to 450 ms.

**Cause.** Without RTX a retransmission has the lost packet's transport-wide number. Its acknowledgement was taken to mean that the first had only been slow, so the wait before a packet counts as lost grew to a whole RTT more.

**Fix.** Without RTX, an acknowledgement that comes late enough to be of the retransmission leaves that wait alone. Four rooms of six pion peers then had 371 ms. Sending late frames twice as well gave 330 ms for a tenth more bytes, and was left out.

**Cost.** None.

**Test.** `TestClientsWithoutRTXGetVideoInTime` in internal/relay.

**Role.** Relay.
