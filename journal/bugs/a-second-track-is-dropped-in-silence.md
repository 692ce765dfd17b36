# An offer's second audio or video track is dropped in silence

**Found by** an independent test with other servers' common complaints.

**How it showed.** Chromium offered a tab's sound and a microphone over WHIP. It got 201, the microphone was never heard, and no problem was listed.

**Cause.** The relay takes the first section of each kind as the uplink. It makes a further one a slot, or rejects that section alone.

**Fix.** The whole offer is refused, as RFC 9725 says, and the reason names the section. A further section is a track if it is `sendonly`, or if it may send and shares its `msid`'s stream with another. Over WHIP, any further section that may send is one.

**Not chosen.** Refusing every further `sendrecv` section, or each that has an `msid`. That is a transceiver's default direction, and Chromium and pion both give an empty one an `msid` and an SSRC, so listeners that work today would be refused.

**What is left.** Outside WHIP, a `sendrecv` track in no stream or in one of its own has the same SDP as such a slot. The answer makes it a slot, so its sender sees `currentDirection` turn `recvonly`.

**Test.** `TestAnOfferThatSendsTwoTracksOfAKindIsRefused` in internal/rtc, and `TestAWHIPOfferWithAFurtherSectionThatMaySendTakesNoSeat` in internal/control.

**Role.** Relay.
