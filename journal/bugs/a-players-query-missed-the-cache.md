# A player's own query missed the cache

**Found by** an independent check of the shipped configs against what players send.

**How it showed.** With CMCD in the query, each viewer's request for a cached segment went to an edge. A request with `_HLS_skip=YES` alone got 400.

**Cause.** nginx and Varnish had the whole query in their keys. The edge took any `_HLS_` in a query for a blocking reload.

**Fix.** For playlists, segments and parts, nginx's key has only `_HLS_msn` and `_HLS_part`, and Varnish drops the rest from the URL. That also lets Varnish count such viewers. The edge looks for those two names.

**Not chosen.** nginx's `$arg__HLS_msn` takes the first of a repeated parameter and ignores case, where the edge takes the last. One viewer could then have stored an old playlist under a new key.

**Test.** `TestViewersWhoseQueriesDifferShareWhatIsCached` in e2e, and `TestStatusAndCaching` in internal/edge.

**Role.** Edge.
