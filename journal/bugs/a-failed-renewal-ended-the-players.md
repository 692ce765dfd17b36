# One failed renewal ended the players

**Found by** an independent test of the clients and connectors.

**How it showed.** In a private room, an outage of control or of the application's backend over a token's expiry ended the JavaScript player for good.
With the manual's example, a backend's 502 at the early renewal ended it at once. The Go player's `Copy` also ended at the first error of `Renew`.

**Cause.** Both took any failure to get a token for a refusal. The JavaScript player also took any text for a token, and forgot the good one.

**Fix.** If the edge says that the token has expired, a failed renewal is tried again like any failed request, unless it is a final refusal of the API.
If the edge refuses for another reason, such as a ban, the player ends with that. Text that is not shaped like a token replaces none.

**Not chosen.** Trying again after any 401: a banned viewer would never be told. Trying again for the first token: an application shows that error to someone who is not signed in.

**Cost.** An application that ends a viewer's show by throwing a plain error at a renewal must throw a `Refusal`, or call `stop()`. The viewer sees no more either way.

**Test.** web/test/access.js, and `TestAPlayerOutlastsAnOutageOfItsTokensAndStopsAtARefusal` in player.

**Role.** Clients.
