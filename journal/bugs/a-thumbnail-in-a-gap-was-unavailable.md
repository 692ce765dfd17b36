# A thumbnail in a gap was "unavailable" for ever

**Found by** an independent test of the operator's tools.

**How it showed.** After a forced recovery, a recording with gaps answered 503 for its thumbnail, so clients and caches would ask again without end.

**Cause.** Downloads know which packs a recovery has given up. The search for a thumbnail did not, and took such a pack for a store that is away.

**Fix.** It reads as downloads do, and answers 404 if it meets a gap, with the advice to ask for another second. The thumbnail is served again if the pack returns.
To search on past the gap was weighed. But the lost part may be the one in which somebody was kicked, and a thumbnail shows nobody who has left.

**Test.** `TestAThumbnailInAGapIsNotFoundAndTheOthersAreServed` in internal/edge.

**Role.** Edge.
