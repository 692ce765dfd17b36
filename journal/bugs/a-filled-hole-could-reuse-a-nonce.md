# A filled hole's retransmission could reuse an SRTP nonce

**The rule.** The record of a packet that is queued neither moves nor is overwritten before the packet is sealed. `videoSlot.mayNumber` holds a slot's new packets back for one tick if it would be.

**Found by** reading, while the downlink became a package. No run had shown it.

**Cause.** The outbox chooses a packet's padding and transport-wide sequence number as it seals, and notes both in the slot's ring of records. A tick first queues the packets that fill holes, and then the new ones.
A new packet could make the ring grow, when the source's bitrate had risen or the slot had changed layer. The outbox then wrote the hole's record into the old ring. On a fast stream the new packet could also take the record's place.

A listener without RTX gets a retransmission under the same SSRC and sequence number, and so the same nonce. It was made from the record, and so had other bytes. With AES-GCM, whoever captures both can forge packets to that listener.
Chromium and Firefox negotiate RTX, and were not affected.

**Test.** `TestAFilledHoleIsRetransmittedAlikeThoughItsRingGrows` fails within its first 200 packets without the fix, and `TestVideoWithoutRTXIsRetransmittedAlikeAsItsBitrateRises` in 12 of its 24 seeds.

**Role.** Relay.
