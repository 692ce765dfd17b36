# A banned user still got the files that a plain cache held under their token

**Found by** an independent test of the clients, as a lead.

**How it showed.** Behind `nginx.conf`, a segment that had been fetched with a token was still served after the ban of its user. The manual allows that only for a cache that checks tokens itself.

**Cause.** The edge gave a file the rest of the token's life, up to a week.

**Fix.** A file under a token may be kept for 10 s at most.

**Options.** With no lifetime at all, a crowd that shares a token would not share its fetches. `varnish.vcl` also needs a segment for 3 s, and through a failover, to report its hits. Only tokens that name a user need the limit, but an edge cannot tell those from others.

**Cost.** Behind a plain cache, replays under a shared token are fetched again after 10 s. Live viewers, and all behind `varnish-private.vcl`, cost the same as before. What a cache has kept from an earlier build stays for its old lifetime.

**Tests.** `TestABanReachesWhatNginxHasCached` in e2e, and `TestNoCacheMayKeepAnAnswerPastItsToken` in internal/edge.

**Role.** Edge.
