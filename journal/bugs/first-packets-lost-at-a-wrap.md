# A sender whose first packets are lost as its numbers wrap is not decrypted

**Found by** a tester of the speakers' path, by reading.

**How it showed.** It was not seen. SRTP's rollover count starts at 0 here, and would be 1 at such a sender.

**Cause.** RFC 3711, section 3.3.1, has a receiver start so, as libsrtp does. That is why senders start below 32,768, as browsers, pion and GStreamer do.

**Fix.** None: it is the protocol's rule, and no fault of the relay's.

**Cost.** None.

**Test.** None.

**Role.** Relay.
