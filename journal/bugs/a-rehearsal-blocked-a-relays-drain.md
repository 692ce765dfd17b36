# A rehearsal blocked a relay's drain

**Found by** an independent test of the core.

**How it showed.** A drained relay still ran after 80 s, and said that it waited for the recordings. It exited 1.5 s after `go_live`.

**Cause.** A relay keeps a room that it has lost until the feed has passed its last packet. A rehearsal's feed has not begun.

**Fix.** It lets the room go if it has only known it in its rehearsal, and the head says that this lasts. It has then logged nothing. The head alone would not do for a log that an earlier process left.

**Cost.** None.

**Test.** `TestARelaysDrainEndsWhileARoomThatItCarriedRehearses`.

**Role.** Control.
