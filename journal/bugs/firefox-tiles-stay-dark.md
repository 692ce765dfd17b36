# Firefox's tiles stayed dark after a connection had failed

**Found by** a tester of the speakers' path.

**How it showed.** If the connection failed during `getStats`, the client reconnected and kept every tile hidden.

**Cause.** Firefox never settles a call that is pending when its peer is closed, and the client's loop awaited it.

**Fix.** Every call that a loop or the chain of a sender's changes awaits is abandoned when the peer is closed.

**Cost.** None.

**Test.** `TestFirefoxShowsVideoAfterAConnectionHasFailed` in e2e.

**Role.** Clients.
