# Repairs did not check the listener's right

**Found by** a review of the design, by reading. A test of the relay's core then showed the leak between relays. The test of a demoted listener passes without the fix too.

**Cause.** Each path to a listener had its own part of the rule. Retransmissions, holes and RED did not ask who may hear backstage. A relay forwarded all that its peer sent of a seat that was live now, though the peer had missed a mute.

**Fix.** `conn.mayGet` decides for audio, video, retransmissions, holes and each block of RED. A retransmission whose RED would differ is dropped whole, since it has the first one's nonce.
From a peer that has missed a mute, listeners get only runs that are sure to be from after the unmute. The log gets them all.

**Cost.** A few comparisons for each packet sent. Behind such a peer, listeners hear the speaker again later by the run's slack, which includes `encoding_ms`.

**Test.** `go test ./internal/relay -run 'DemotedListener|PeerHasMissed'`.

**Role.** Relay.
