# A broken download passed for whole over HTTP/1.0

**Found by** independent tests of the stores and of outside specifications.

**How it showed.** Behind an nginx with its defaults, a read of the stores failed midway, and curl exited with 0 and half of a track.

**Cause.** A failure was signalled by closing the connection before the last chunk. HTTP/1.0 has no chunks, so that is how a body of no stated length ends.

**Fix.** For such a client the track is made twice from the same head: once to count it, and once to send it under that `Content-Length`. A node that forwards the request asks the room's cell for the length, and refuses if an older cell gives none. The edges' downloads already state their length.

**Options.** Refusing HTTP/1.0 would break every download behind such a proxy. A reset in place of a close depends on each proxy in between passing it on.

**Cost.** Over HTTP/1.0 alone, twice the reads, and the first byte waits for the first pass.

**Test.** `TestOverHTTP10ADownloadIsWholeOrAnError` in internal/control.

**Role.** Control.
