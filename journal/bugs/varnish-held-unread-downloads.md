# Each unread download made Varnish hold a whole recording

**Found by** a tester of security.

**How it showed.** 200 requests that read nothing took Varnish from 89 to 699 MB, for a recording of 2.5 MB.

**Cause.** Varnish fetches an answer that it may not cache at full speed, into storage that has no limit.

**Fix.** Downloads are piped, also when the name is spelled with escapes, so the edge's own bounds apply. The documented command bounds that storage too.

**Cost.** A download is not retried at a second edge, and its connection is closed after it.

**Test.** e2e `TestUnreadDownloadsTakeNoMemoryOfVarnish`.

**Role.** Edge.
