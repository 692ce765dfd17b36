# A hung edge stopped the feed behind a cache

**Found by** an independent test of the edges.

**How it showed.** With one of two edges paused, viewers behind nginx fell 20 s behind, and those behind Varnish held for 4.5 s. A reload that asked two segments ahead of a feed that then stalled was answered after 5 s.

**Cause.** Both caches waited 4 s, since a sound edge may block for 3 s, and nginx set no edge aside. The edge counted its 3 s from the feed's last growth.

**Fix.** Varnish tries again after 1.2 s, by when its probes know. nginx has no probes, so it sends `Prefer: wait=1`, a sound edge answers that within 1 s, and a timeout of 1.25 s sets an edge aside for 30 s.
Refusals are repeated through a second group, in which they count against nobody. nginx also marks a private room's files `private`, since it sends no `Age`. Each room has one timer, for the waiter that must give up first.

**Not chosen.** A short timeout alone: one stalled room would set every edge aside.

**Cost.** While an edge hangs, one request through nginx in each 30 s waits 1.25 s. An edge that returns is left out for up to 30 s. A request with that header takes a goroutine.

**Test.** `TestAHungEdgeDoesNotStopTheFeedBehindNginx` and `…Varnish` in e2e, and `TestABlockedReloadIsAnsweredInTime` in internal/edge.

**Role.** Edge.
