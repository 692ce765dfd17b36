# A far trunk left from another address than was dialed

**Found by** an independent test of the operator's tools.

**How it showed.** A relay listened on 0.0.0.0 and advertised its machine's second address. Speakers in another region heard none of its guest's 1,000 packets, with no fault.

**Cause.** The kernel chose the first address as the source of the trunk's datagrams. The subscriber's socket is connected to the advertised one, and dropped them.

**Fix.** Each datagram names as its source the local address of the trunk's TCP stream, as the speakers' socket does for theirs. An unconnected socket at the subscriber would have done too, but not through a firewall that tracks flows.

**Cost.** A control message of 32 bytes with each datagram, which we did not measure.

**Test.** `TestARelayThatListensEverywhereIsHeardAtEachOfItsAddresses`. Without the fix, both of its cases with a second address time out.

**Role.** Relay.
