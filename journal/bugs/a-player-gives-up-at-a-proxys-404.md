# A player gives up at a proxy's 404

**Found by** an independent test with other servers' common complaints.

**How it showed.** An ingress answered 404 while its edge restarted. The watch page said that there is no such show, for good.

**Cause.** Both players take any 404 for an edge's own.

The Go player also took one for the end of a recording, which it then cut short with no error. It stopped at a 403, which no edge sends, and both players took an HTML page with the status 200 for media.

**Fix.** A 404 counts only if its body begins with one of an edge's two texts. Any other, a 403 and any HTML are failures of that edge, so the player asks the next. The pages' downloads follow the same rule.
A CDN may replace the text of every 404. The request for the part after a feed's last would then never end, so the players give it up once the playlist shows that the feed has ended without it.

**Not chosen.** A header or a JSON body as the mark. Edges of 0.8.0 have neither, and they have the texts. A header would also have to be exposed to pages, and passed on between cells.

**Cost.** Behind such a CDN, or with a URL that is no edge's, a player goes on trying for a room that does not exist. A 401 is still believed from anybody, since no proxy answers so for an outage.

**Test.** `TestAProxysOwnAnswerNeitherEndsAShowNorIsPlayed` and those after it in player, and "a proxy's own" in web/test/player.js.

**Role.** Clients.
