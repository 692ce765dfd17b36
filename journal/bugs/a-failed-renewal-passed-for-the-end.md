# The Go player took a failed renewal for the feed's end

**Found by** an independent test of the Go packages.

**How it showed.** `Copy` returned nil after half a show.

**Cause.** A connection that closes unanswered gives an error that wraps `io.EOF`, and the player passed that on from `Renew`.

**Fix.** Such an error becomes `io.ErrUnexpectedEOF`. Comparing with `==` in `Copy` would have left callers of `Next` exposed.

**Cost.** None.

**Test.** `TestAFailedRenewalIsNotTheFeedsEnd`.

**Role.** Clients.
