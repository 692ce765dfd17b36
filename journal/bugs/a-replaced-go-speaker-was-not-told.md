# A Go speaker whose seat was taken over accepted speech for 12 s more

**Found by** an independent test of the clients.

**How it showed.** After a second `Join` with the same token, `Err` and `WriteAudio` of the first stayed nil for 10 to 12 s.

**Cause.** Only the refusal of an offer tells a client so, and it made none before 12 s of silence.

**Fix.** It offers afresh once no relay has been heard for 2 s, as the JavaScript client does after one. The old connection stays beside the offer, so a stall costs nothing. An RTMP encoder's edge shares that code.
A DTLS alert from the relay was weighed. It can be lost, and relays of the last release send none.

**Cost.** One more offer from a Go speaker or an edge whose link stalls for 2 s.

**Test.** `go run ./scripts/e2e -run StopsSoonAfterAnotherClient`.

**Role.** Clients.
