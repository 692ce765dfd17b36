# A track's download hung on a paused control node

**Found by** an independent test of the client packages.

**How it showed.** With one control node of three stopped, 7 of 15 calls of `OpenTrack` had nothing after 40 s.

**Cause.** `OpenTrack` had a loop of its own over the nodes, with no hedge and no limit.

**Fix.** It uses the race that every other call uses. A download that brings nothing for 30 s while its reader waits ends in an error.

**Cost.** A download that takes over 2 s to begin is begun at a second node too.

**Test.** `TestADownloadGoesRoundASilentNode` and `TestADownloadFailsIfItsNodeFallsSilentButNotIfItsReaderIsSlow`.

**Role.** Control.
