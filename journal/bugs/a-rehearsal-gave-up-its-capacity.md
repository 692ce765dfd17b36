# A rehearsal gave up its capacity after a sound check

**Found by** an independent test of the fixes to admission.

**How it showed.** Eight rehearsals seated their six speakers, who then left. Other rooms filled the cell, and 26 of the 40 returning guests were refused.

**Cause.** A room held seats for its `speakers` only until they had all come once.

**Fix.** It also holds them for as long as it is in rehearsal.

**Cost.** An empty rehearsal takes its whole capacity, as the manual says.

**Test.** `TestARehearsalKeepsItsSeatsAfterASoundCheck`.
