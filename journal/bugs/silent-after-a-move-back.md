# Nobody heard a browser for seconds after it moved back to a relay

**Found by** a tester of the speakers' path.

**How it showed.** After a false alarm and the return to the primary, Firefox was not heard for up to 7 s, nor was Chromium with PCMU.

**Cause.** Their audio timestamps stand still on the unused connection. The relay stamped the new packets seconds in the past, and took that for a queue.

**Fix.** An audio track starts afresh, as on a new connection, when a packet claims to be older than a check or a report that arrived well before it. A stalled path cannot show that.

**Cost.** None.

**Test.** `TestFirefoxIsHeardAfterItMovesBack` and `TestChromiumIsHeardAfterItMovesBack` in e2e.

**Role.** Relay.
