# A rehearsal gave up its capacity after a sound check

**Found by** an independent test of the fixes to admission.

**How it showed.** Eight rehearsals seated their six speakers, who then left. Other rooms filled the cell, and 26 of the 40 returning guests were refused.

**Cause.** A room held seats for its `speakers` only until they had all come once.

**Fix.** It also holds them for as long as it is in rehearsal.

**Cost.** An empty rehearsal takes its whole capacity, as the manual says.

**Test.** `TestARehearsalKeepsItsSeatsAfterASoundCheck`.

**The same after `go_live`,** found by reading that fix, and reproduced in the test. If the room went live before its guests were back, all five were refused.
A room that has rehearsed now keeps its `speakers` until it ends, which costs the capacity of those who leave early. Resetting `peak` at `go_live` would free that, but clients are shown that field.

**Role.** Control.
