# A playlist's dates ran backward with no discontinuity

**Found by** a tester of the feed, as a lead.

**How it showed.** After the room clock was set back by over 7 s, `EXT-X-PROGRAM-DATE-TIME` went back too, and nothing marked the place.

**Cause.** Every new anchor was written as a new date alone.

**Fix.** A date that is earlier than the end of the segment before follows `EXT-X-DISCONTINUITY`, and the live playlist counts those that have left it. The dates stay the true capture times.

**Cost.** None for a feed whose clock was never set back. We have not tried such a playlist in a player.

**Test.** `TestDatesRunBackwardOnlyAtADiscontinuity` in the edge.

**Role.** Edge.
