# A stall made the relay reuse an SRTP nonce

**Found by** a design review of 0.8.0.

**How it showed.** After an uplink stall of 1.4 s, a listener NACKed one of the packets. Its retransmission had the same nonce and other padding.

**Cause.** One tick queued more audio than a slot's 64 records, so packets N and N+64 shared one. The outbox noted padding only if there was some, so N's stayed in the record of N+64.

**Fix.** The outbox notes the padding of every packet as it seals it, and the last to be sealed owns the record. That had come with the move of the downlink into a package, with no test. [The cipher now refuses](../nonces.md) any such packet, whatever its cause.

**Cost.** A listener gets no audio packet that is over 64 behind the newest of its slot.

**Test.** `TestAudioThatLapsItsRingInOneTickIsRetransmittedAlike` and `TestABurstOfFreshAudioThatLapsItsRingIsRetransmittedAlike` fail in 6 of 8 and 11 of 11 cases with the old outbox. `TestACipherGivesOutOnePacketForEachNonce` in internal/rtc tests the guard.

**Role.** Relay.
