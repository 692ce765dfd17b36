# Signaling streams that nobody read cut a node off from another cell

**Found by** a tester of security.

**How it showed.** A viewer followed another cell's rooms on 1,344 streams and did not read. The node then listed that cell as unreachable, and a mute through it failed.

**Cause.** The node stopped reading a stream while its client was blocked. The unread bytes filled the one HTTP/2 window that all requests to that cell's node share.

**Fix.** The node reads on into a buffer, and closes a stream whose client is 64 KB behind. The client resumes from its last event.

**Cost.** A goroutine for each forwarded stream, and up to 128 KB for one that is not read.

**Test.** `TestUnreadStreamsCannotCutOneCellOffFromAnother`.

**Role.** Control.
