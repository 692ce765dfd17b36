# An offer's second audio or video track is dropped in silence

**Found by** an independent test with other servers' common complaints.

**How it showed.** Chromium offered a tab's sound and a microphone over WHIP. It got 201, the microphone was never heard, and no problem was listed.

**Cause.** The relay takes the first section of each kind as the uplink. It makes a further one a slot, or rejects that section alone.

**Not fixed, and not yet tried.** Refuse the whole offer, as RFC 9725 says. A `sendrecv` section that is meant as a slot must go on working.

**Test.** `TestAnOfferThatSendsTwoAudioTracksIsRefused`, which is expected to fail.

**Role.** Relay.
