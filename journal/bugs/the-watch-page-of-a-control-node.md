# A control node's watch page said that there was no such room

**Found by** testers of the clients and of security.

**How it showed.** `/watch/ROOM` at the API's address denied a live room. And the pages had no Content-Security-Policy under their files' names.

**Cause.** The page asked its own origin first, and believed its 404. Only the pages' routes set the policy.

**Fix.** The page passes over an origin that is listed as a control node. All static files carry the policy.

**Cost.** None.

**Test.** e2e `TestTheWatchPageOfAControlNodePlaysTheFeed`.

**Role.** Clients.
