# A muted spotlight hid a shared screen

**Found by** an independent test of the edges.

**How it showed.** While the spotlit speaker was muted, the lowest seat led, and not the shared screen.

**Cause.** `Seats.Featured` returned the spotlight even if it had no tile.

**Fix.** It returns the screen unless the spotlit speaker is on air.

**Cost.** None.

**Test.** `TestASharedScreenLeadsWhileTheSpotlitSpeakerIsOffAir` in internal/room.

**Role.** Control.
