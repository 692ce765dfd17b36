# Viewers were miscounted

**Found by** an independent test of the edges.

**How it showed.** Behind Varnish and two edges, 20 viewers were counted as 0 or 40. Ten who had rewound were counted as live.

**Cause.** Each edge took its median of three segments before the sum, though the cache gave each segment's hits to either edge. And an edge took the newest segment that was fetched for the live one.

**Fix.** Edges report their fetches by segment, and a control node adds them up before the median. Either side understands the plain counts of the earlier build. An edge counts only a feed's latest six segments.

**Not chosen.** Hashing rooms to edges in varnish.vcl would mend only that cache.

**Cost.** A report has seven numbers for a room, and not one. Each segment's first part takes a look at the feed's head.

**Test.** `TestViewersWhoseFetchesAlternateBetweenEdgesCountOnce` in internal/wire/audience, and `TestViewersWhoHaveRewoundAreNotCounted` in internal/edge.

**Role.** Edge.
