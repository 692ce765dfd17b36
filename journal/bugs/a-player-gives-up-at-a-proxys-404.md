# A player gives up at a proxy's 404

**Found by** an independent test with other servers' common complaints.

**How it showed.** An ingress answered 404 while its edge restarted. The watch page said that there is no such show, for good.

**Cause.** Both players take any 404 for an edge's own.

**Not fixed, and not yet tried.** Mark an edge's own answers, and take any other 404 for an outage. Edges of the release before have no such mark.

**Test.** `TestAProxysNotFoundDoesNotEndAShow`, which is expected to fail.

**Role.** Clients.
