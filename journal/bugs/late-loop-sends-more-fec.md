# A late loop sent 4.4 times as much FEC

**Found by** a tester of the speakers' path.

**How it showed.** Six stock clients got 3,123 FEC packets in 10 s from a loop that was late, and 708 from one that was not.

**Cause.** Video that the loop had withheld was late, and late frames get FEC.

**Fix.** A loop that has been late in the last second sends none.

**Cost.** Its listeners depend on retransmissions meanwhile.

**Test.** `TestALateLoopSendsNoMoreFEC` in internal/relay.

**Role.** Relay.
