# A slow thumbnail made nginx set a healthy edge aside

**Found by** an independent test of the clients, by reading.

**How it showed.** A thumbnail ignored `Prefer: wait=1`. It can wait for seconds behind replays, and `nginx.conf` sets an edge aside for 30 s after 1.25 s of silence.

**Cause.** Thumbnails wrote their own responses, beside the downloads, and not through the code that bounds an answer's time.

**Fix.** A thumbnail is an answer like the others, and goes through `promptly`.

**Cost.** A goroutine for each such request that has the header.

**Test.** `TestASlowThumbnailIsAnsweredInTime` in internal/edge.

**Role.** Edge.
