# Behind nginx, a download waited 60 s for a hung edge

**Found by** an independent test of the clients, by reading.

**How it showed.** With an edge paused, and no viewer's request to find that out, `recording.mp4` did not begin.

**Cause.** A long recording takes a while to begin, so its read timeout is 60 s.

**Fix.** nginx first asks for `/healthz`, under the viewers' timeout of 1.25 s, and sends the download to the edge that answered. An edge that hangs after that still costs 60 s.

**Options.** `Prefer: wait=1` and a short timeout would also cut off a download that pauses in its middle, since nginx has one timeout for both.

**Cost.** One more request and two new connections for each download. The file needs the `auth_request` module.

**Test.** `TestAHungEdgeDoesNotHoldADownloadBehindNginx` in e2e.

**Role.** Edge.
