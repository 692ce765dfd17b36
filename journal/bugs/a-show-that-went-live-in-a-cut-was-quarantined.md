# A show that went live while its relays were cut off was only in the quarantine

**Found by** an independent test that checked what speakers heard against the feeds and the tracks.

**How it showed.** The relays were cut off for 40 s, and `go_live` took effect 2 s into that. 37 s that the speakers heard were in neither the feed nor a track. The host cannot read the quarantine.

**Cause.** A packet waits for news for 30 s, and nothing judged the quarantine again. That explains the first 7 s. The other 30 s were still waiting when the news came. But a reading of a control node's clock counts for only 30 s, and without one the relay dated the change by when it heard of it.

**Fix.** With no reading, the relay allows for the most by which two room clocks can differ. Mixers and stores [promote](../promotion.md) what the air log proves.

**Cost.** The first 2 s after the change stay in the quarantine if the cut lasts over 30 s more.

**Test.** `TestWhatARelayQuarantinesForWantOfNewsIsPromotedToItsTrack`, `TestAStorePromotesJustWhatTheAirLogProvesOfTheSameSeating` and `TestAQuarantinedPacketIsPromotedThoughItsCopyCameFirst`.

**Role.** Relay.
