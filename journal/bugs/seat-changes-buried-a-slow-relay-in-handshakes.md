# Seat changes buried a slow relay in TLS handshakes, and it lost speech

**Found by** an independent test of a cell at its limits.

**How it showed.** With admission off, a relay that had 40% of a core inherited 230 rooms. In three runs, 41,000 to 79,000 frames of audio that had reached it were saved nowhere. Handshakes were 62% of its profile, and its loop 3%. With no calls of the API meanwhile, it lost none.

**Cause.** Each change that waited for the relay had an HTTP/1.1 connection of its own. After 1.5 s it was given up, which closed that connection, and was sent again on a new one. The handshakes kept the relay slower than 1.5 s.

**Fix.** Only 32 changes and questions of one node wait for a peer on connections of their own, and the rest share one of HTTP/2. So a sender costs a slow peer about 21 handshakes a second, however many changes wait.

| not taken | why |
|---|---|
| HTTP/2 for all | After a cut, every kick would wait for one connection's retransmissions. |
| A cap on connections | Changes would queue behind those of a room whose loop is stuck. |

**Cost.** If over 32 changes of a node have waited through a cut, some may wait for the shared connection to recover or be replaced. That was not measured.

**Not shown.** The runs that found it need 16 cores, and were not repeated with the fix. Offers still take a connection each.

**Test.** `TestAPeerThatIsSlowToAnswerIsSparedAHandshakeForEachRequest` in internal/wire/mesh.
Four tests of kicks under cuts also ran on real nodes. At a load average of 120, two of them failed because the ledger did not answer, one as its cell started. Both passed at half that load.

**Role.** Control.
