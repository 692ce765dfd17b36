# Viewers who kept coming kept an old way to another cell in use

**Found by** a run of the end-to-end tests.

**How it showed.** Once, after a recovery, an edge did not serve another cell's playlist for a minute, though both cells were well.

**Cause.** Viewers share the fetches of a playlist, and each next fetch was made as the first had been for as long as anybody was waiting. That one had found the cell before its edges were known.

**Fix.** Each shared fetch goes the way of the first viewer who waits for that fetch.

**Cost.** None.

**Test.** `TestViewersWhoKeepComingDoNotKeepAnOldUpstreamInUse`. e2e `TestARecoveredFirstCellDoesNotDenyItsService` showed it by chance: under load it failed 7 of 30 runs before the fix, and none of 30 after.

**Role.** Edge.
