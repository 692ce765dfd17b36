# A SIGTERM cut a restream

**Found by** an independent test of the edges.

**How it showed.** The destination lacked 2.5 s, as after a crash.

**Cause.** The edge stopped following heads at the signal, so its senders never reached their segment's end, where they hand over.

**Fix.** It follows them until the restreams are handed over.

**Cost.** None.

**Test.** `TestASignalledEdgeHandsItsRestreamOverWithoutLosingAFrame` in e2e.

**Role.** Edge.
