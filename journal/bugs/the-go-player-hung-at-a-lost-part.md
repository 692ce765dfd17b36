# The Go player hung at a lost part

**Found by** an independent test of the clients.

**How it showed.** After `kiteline recover --force`, 7 of a recording's 23 segments were marked as gaps. The player gave the parts before the first, and then repeated its request until its context ended.

**Cause.** An edge answers 503 for a lost part, since it may turn up. Only the JavaScript player read the gaps.

**Fix.** Whenever every edge has failed for a part of an ended feed, the player reads `replay.m3u8`. If that marks the segment, it goes on with the next. The same look at the playlist ends a feed behind a CDN that rewrites 404s.

**Test.** `TestARecordingGoesOnPastALostPartAndNoOther` in player.

**Role.** Clients.
