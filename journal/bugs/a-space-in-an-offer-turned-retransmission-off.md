# A space in an offer turned retransmission off

**Found by** an independent test with other servers' common complaints.

**How it showed.** pion 4.1.2 ends `a=rtcp-fb:96 nack` with a space. The relay then sent no NACK, and at 5% loss the feed had 36 to 71 of 150 pictures.
A space after a fingerprint or an `rtpmap`, a missing last line break, or an unknown type of `b=` got 400 with a misleading reason.

**Cause.** The readers of attributes compare whole values, and the parser leaves blanks as they come.

**Fix.** One pass tidies each description before it is parsed, so no reader meets a stray blank. Trimming in each reader was the other way, and would be forgotten in the next one.
The lines of bandwidth are dropped there, since nothing reads them.

**Cost.** One more copy of each offer, which is at most 192 KiB.

**Test.** `TestAnOfferIsReadAlikeHoweverItIsSpaced`.

**Role.** Relay.
