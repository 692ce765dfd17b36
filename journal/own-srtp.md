# Why is AES-GCM SRTP ours, when the rest is pion's?

**The rule.** SRTP with AES-GCM is our own code over Go's cipher, and a test holds it to pion's output. The older profile, DTLS, STUN and SDP are pion's.

**The problem.** The relay seals each packet once for every listener. pion/srtp wants the whole packet in one buffer,
parses the header that we have just written, and finds the stream's rollover counter in a map.

**Measured** (`go test ./internal/rtc -bench Seal`: 950 bytes, for 1,000 listeners in turn; four runs on a shared
machine): ours 290-338 ns, pion's 334-399 ns. We had guessed at twice that gain. The cipher is nearly all of it.

**Why we kept ours.** About a tenth of the sealing, and an interface that suits a relay: the payload is sealed from where
it lies in the history, and the caller's wide sequence number is the only state, so a resend needs none. It is some 150
lines over `crypto/cipher`, and a test holds it to pion's output byte for byte, across a wrap.

The older profile, AES-CM with HMAC-SHA1, is there for encoders that have no other. It is not hot, so it is pion's.
DTLS, STUN and the parsing of SDP are pion's too.

**A bug that this cost.** The two profiles' tags differ by six bytes. The relay's trains reckoned every datagram at GCM's
size, so the kernel cut an old encoder's in the wrong places. The test in which pion offers only that profile caught it.

**The trap.** With GCM, sealing one SSRC and sequence number twice with different bytes gives away the authentication
key. So a resend must have the same padding as the original, and speakers keep the sealed datagram itself.
