# A browser that changed network was off the air for 17 to 30 s

**Found by** a tester of the speakers' path.

**How it showed.** After its interface was replaced, Chromium was heard again in 17 s and Firefox in 30.

**Cause.** A browser gathers no new candidates by itself, and the client offered again only once the connection had failed.

**Fix.** When no relay has been heard for 1 s, the client connects afresh beside each old connection, and starts again when an attempt has been stuck for 1.5 s. A new connection that is up takes the old one's place; one that is not yet answered is given up if the old one returns.

**Cost.** Up to two offers every 1.5 s from a browser that reaches control and no relay.

**Test.** `TestChromiumIsBackSoonAfterAChangeOfNetwork`, its twin for Firefox, and `TestChromiumIsBackSoonAfterALongTimeWithoutANetwork` in e2e, each with a limit of 3 s.

**Role.** Clients.
