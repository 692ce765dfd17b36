# A download through another cell waited a minute for a silent edge

**Found by** a review of the fault tests, and a tester of the clients.

**How it showed.** With one edge of the room's cell paused, `recording.mp4` at another cell's edge got 503 after 10 or 60 s, though a second edge was well. A download in progress stalled as long.

**Cause.** Downloads did not follow the heartbeats by which other fetches leave an edge.

**Fix.** A download that has no answer yet moves to the standby when the heartbeats stop. One in progress leaves its edge after a second without bytes, and asks another for the rest with `If-Range`. It breaks off only if the file has grown.

**Cost.** None measured.

**Test.** `TestADownloadFromAnotherCellDoesNotWaitForASilentEdge`, `TestADownloadFromAnotherCellOutlivesItsEdgeThere`, `TestAForwardedDownloadEndsSoonAfterItsEdgeFallsSilent`.

**Role.** Edge.
