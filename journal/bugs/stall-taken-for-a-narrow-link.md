# A stall in two pieces was taken for a link of 100 kbit/s

**Found by** a tester of the speakers' path.

**How it showed.** A downlink that stood still for 240 ms, with a few datagrams let through, froze every picture for 5 to 8 s.

**Cause.** A line through two clumps of arrivals became the capacity, and the backlog that would have refuted it had no weight.

**Fix.** A cut is undone when, among the packets sent before it, half of the queue goes at over three times the estimate. A narrow link cannot do that.

**Cost.** None measured.

**Test.** `TestAShortStallIsNotCongestion` in internal/relay; `TestChromiumKeepsItsVideoThroughAShortStall` in e2e.

**Role.** Relay.
