# A signaling stream outlived its token

**Found by** a tester of security.

**How it showed.** 5 s after the expiry, a stream still told who asked for a seat.

**Cause.** The token was checked only when the stream opened.

**Fix.** A stream writes nothing after its client's newest token has expired, and ends. A connection to a relay lasts as long as the seat.

**Cost.** None.

**Test.** `TestAStreamEndsWithItsToken` in e2e.

**Role.** Control.
