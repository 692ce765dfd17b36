# A paused edge restreamed old frames

**Found by** an independent test of the edges.

**How it showed.** After a pause of 6 s, an edge sent 8 to 10 frames that were older than its successor's.

**Cause.** It sent the parts in its hands however long ago it had read its record.

**Fix.** A sender writes a frame only within 1 s of a read that named it, and otherwise reads again first.

**Cost.** A frame that is being written as the pause begins still goes out on the old connection, since RTMP has no fencing. A slow ledger holds up the parts in hand too.

**Test.** `TestASenderThatWasHeldUpSendsNothingStale` in internal/rtmp/restream.

**Role.** Edge.
