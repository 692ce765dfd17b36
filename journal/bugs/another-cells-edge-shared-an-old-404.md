# Another cell's edge denied a segment that had been announced

**Found by** a tester of the clients.

**How it showed.** With cells 20 ms apart and one client asking early, 5 of 15 announced segments got 404.

**Cause.** A request joined a fetch that had begun before it, and was given that refusal.

**Fix.** A request takes a denial only from a fetch that began after it came. Otherwise it asks again.

**Cost.** One more round trip for such a request.

**Test.** `TestAnotherCellsEdgeNeverDeniesASegmentThatWasAnnounced`.

**Role.** Edge.
