# The Go clients stayed on a dead HTTPS connection

**Found by** an independent test of the clients.

**How it showed.** A Go program's machine got a new address. Over HTTPS, its calls worked again after 42 s, and its player after 399 s. Without TLS each took under 2 s.

**Cause.** `http.DefaultClient` speaks HTTP/2 with no pings. A timeout ends only a stream, so each retry went into the same dead connection.

**Fix.** The default is a copy of that client which sends a ping after 5 s of silence, and closes the connection 10 s later. It is a copy so that a program's own roots and proxy still apply. The same case now takes 15 to 16 s. The sender of webhooks had the same transport, and has pings too.

**Wrong at first.** Pings ended a track's download after 15 s of silence, though it is promised 30 s. So a download has none, and its connection is not used again.

**Cost.** A ping every 5 s on an idle connection, and a handshake for each download. A program that passes its own client, or wraps the default transport, must set pings itself.

**Test.** `TestDefaultClientsAreBackWithin30sOfAChangeOfAddress` and `TestADownloadOutlastsASilenceOf29sAndItsConnectionIsNotUsedAgain` in player.

**Role.** Clients.
