# A Go speaker that never connected freed the seat of the client on air

**Found by** an independent test of the clients.

**How it showed.** An RTMP encoder was on air. A program whose UDP was blocked called `speaker.Join` for the same seat, and its context ended. The seat was freed, and the edge discarded all that the encoder sent from then on.

**Cause.** `Join` cleaned up with a `leave`, also when its `join` had been answered `seated`. Control accepts that from the latest client. It is the mistake of [the WHIP encoder](an-encoder-that-never-connected-freed-the-seat.md), in a client.
The JavaScript `Speaker` had a guard when it gave up by itself. But a page that then tidied up with `leave()` sent the same change.

**Fix.** `Join` gives back only a seat that it found empty. So does `leave()` in JavaScript, once the `Speaker` has `failed`.

**Not changed.** A `leave()` while a `Speaker` is still connecting frees the seat. That is its user's own request, and after a page's reload there is no other client.

**Cost.** If the earlier client has gone too, the seat stays taken until its timeout.

**Test.** `TestAJoinThatNeverConnectsFreesOnlyASeatThatItFoundEmpty` in speaker, and "a speaker that has failed to connect never frees a seat that it found taken" in web/test/speaker.js.

**Role.** Clients.
