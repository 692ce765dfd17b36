# nginx kept asking nodes that were unwell

**Found by** an independent test of the clients and connectors. The third case was found by reading.

**How it showed.** Behind the nginx.conf that we ship:

1. One edge hung within 30 s of the other's restart, and viewers fell 11 s behind.
2. One edge was cut off from its cell, and a crowd fell 6 to 7 s behind.
3. A request to a hung control node waited for 60 s.

**Cause.** In the first, both edges were set aside, and the group for other tries remembers no failure, so nearly each request waited for the hung one.
In the second, a 503 sets no edge aside, since it may be about one room. The third is nginx's default.

**Fix.** The first group lists each edge again as a backup. Those are tried only once all others are set aside, so what nginx knows of them is fresh.
To a request with `Prefer: wait=1`, an edge that is not ready answers 502 in place of 503, which nginx counts against it. That is the condition of Varnish's probe.
The API's proxy waits 10 s, except for images and tracks.

**What failed.** A limit of 1.9 s on the first group's tries sent a request to the hung edge three times, for a hold of 3.8 s. Without it the hold is 2.5 s.

**Not chosen.** Counting every 503: one stalled room would set every edge aside. A shorter `fail_timeout` alone only narrows the first case.

**Cost.** The file lists each edge three times. While no edge is ready, viewers behind nginx get 502 and not 503.

**Test.** `TestAnEdgeThatHangsAfterTheOthersRestartDoesNotStopTheFeedBehindNginx`, `TestAnEdgeThatIsCutOffDoesNotSlowTheFeedBehindNginx` and `TestAHungControlNodeDoesNotHoldARequestBehindNginx` in e2e.
Before the fix, the first fell 12 s behind, and in the second 30 of 40 requests went to the edge that was cut off.

**Role.** Edge.
