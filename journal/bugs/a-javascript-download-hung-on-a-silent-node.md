# A JavaScript download hung on a silent node

**Found by** reading, and shown by an independent test of the clients and connectors.

**How it showed.** A control node was paused in the middle of `downloadTrack`. Reading the body neither ended nor threw.

**Cause.** The 30 s covered only the wait for the headers.

**Fix.** Each read of the body has the same limit. Time in which the application does not read is not counted.

**Cost.** The `Response` is one that the package makes, so its `url` is empty.

**Test.** "a download whose node falls silent ends in an error" in web/test/service.js.

**Role.** Clients.
