# nginx turned a rolling restart into an outage of the API

**Found by** an independent test with other servers' common complaints.

**How it showed.** The three control nodes were restarted in turn, each once the last was ready. About 140 requests got 502, until 6 s after all were ready.

**Cause.** By default nginx passes over a server for 10 s after one failure, so three quick restarts left it with none.

**Fix.** Each node is listed again as a backup that is never passed over. Turning the ban off altogether would send every third request to a hung node, for 10 s each.

**Cost.** While all nodes are banned, a request may try a dead one first.

**Test.** `TestTheAPIBehindNginxOutlastsARollingRestart`.

**Role.** Operation.
