# A download was an empty 200 where fetch cannot stream

**Found by** an independent test of the clients, with the `fetch` that React Native uses.

**How it showed.** `downloadTrack` gave status 200 and none of 235 KB. `uploadImage` threw a `SyntaxError`, though the image was saved.

**Cause.** The client wraps a slow answer's body to time each piece. That `fetch` has no `body`, and the wrapper then had none either.

**Fix.** Such an answer is already whole, and is returned as it is.

**Cost.** None. There a whole download must fit into the 30 s that each piece has elsewhere, or it ends in an error.

**Test.** "a download is whole where fetch cannot stream", in `web/test/service.js`.

**Role.** Clients.
