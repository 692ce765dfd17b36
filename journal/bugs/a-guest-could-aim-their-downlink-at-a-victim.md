# A guest could aim their downlink at a victim

**Found by** a review of the known issues. The manual told operators to filter forged source addresses.

**How it showed.** In the relay's simulated cell, a guest sent their ICE checks and SRTP under another source address, and the relay sent all of the room's media there. With another speaker's address, the guest took over that entry of the relay's table, and that speaker was neither heard nor sent anything useful.

**Cause.** The relay is ICE-lite, and followed the source of any authentic datagram. That proves who made a datagram, and not who receives at its address.

**Fix.** Media goes only to a verified address, and stays with the earlier one until then. The first is verified by the DTLS handshake, if all our flights went there. Any other must answer an ICE check whose transaction id is a keyed hash of the connection and the address.
A check under the address of another seat's live connection takes it only after such an answer.

| other option | why not |
|---|---|
| Use the relay's ordinary checks | Their id is the time, which a guest can guess. Their answers also tell the on-air gate that no older media is under way, which an answer by another path does not show. |
| Stop the media until the answer | A browser that tries a second path would lose its pictures until a keyframe. |
| Refuse another speaker's address until that connection times out | A NAT may give a port to the next speaker at once, who would wait 10 s. |
| Challenge the first address too | Every join would take a round trip more. |

**Cost.** A change of network takes one round trip more if the speaker's first check from there also nominates the address, as the Go speaker's does. The test measures that in virtual time. An agent that checks first is challenged with our answer, and by calculation loses nothing. The browser client makes a new offer in any case.
A speaker with slots must answer ICE checks to change address, as RFC 8445 requires. An encoder's feedback follows it unverified, since FFmpeg answers none. A forger can still have the relay send a victim its ordinary checks, of about 100 bytes.

**Test.** internal/relay/destination_test.go.

**Role.** Relay.
