# A relay that could send and not receive kept its rooms silent for 10 s

**Found by** a tester of the speakers' path.

**How it showed.** With only the way in to the primary cut, speakers heard nothing of each other for 10.3 s.

**Cause.** Clients leave only a silent relay, and it sent keepalives for 10 s to speakers whom it did not hear.

**Fix.** It sends nothing to a speaker on air whose media has stopped, and from whom nothing else has come for 1.5 s. A shorter time would cut off a client that has turned its devices off, between two of its reports. `TestForwardingAllocatesNothing` now keeps its frozen listeners heard.

**Cost.** A speaker whose own uplink is out for over 1.5 s stops hearing the others until it is back.

**Test.** `TestSpeakersLeaveARelayThatCannotHearThem` in e2e.

**Role.** Relay.
