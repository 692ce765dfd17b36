# An offer whose audio and video shared a payload type was accepted

**Found by** an independent test with other servers' common complaints.

**How it showed.** GStreamer's payloaders both default to 96. The offer got 201, the feed had none of 150 pictures, and the speaker's problem spoke of a second SSRC.

**Cause.** A relay tells a speaker's audio from their video by payload type, and did not check that the types differ. RFC 9143 forbids such an offer.

**Fix.** The offer gets 400 with that reason, before a seat is taken. The check covers RED, RTX and FEC too.
Sorting packets by SSRC was the other way, but an offer need not name its SSRCs, and the kernel's filter of an overloaded relay goes by type as well.

**Cost.** Such an encoder used to be heard without its picture, and is now refused until it is given two types.

**Test.** `TestAnOfferWhoseAudioAndVideoShareAPayloadTypeIsRefused`.

**Role.** Relay.
