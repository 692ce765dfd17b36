# Made-up requests got another cell's live feeds refused

**Found by** a tester of security.

**How it showed.** In virtual time, 36,000 waiting requests for rooms that do not exist filled an edge's bound on requests to their cell, and a live playlist got 503.

**Cause.** One bound covered live files, replays and unknown rooms.

**Fix.** The edge remembers where each room's live playlist last began. Requests for that room's playlists and for files near there have a bound of their own.

**Cost.** In such a flood, the first viewer of a room at that edge may still be told to try another. Up to half as many requests again may wait.

**Test.** `TestMadeUpRequestsForAnotherCellDelayNoLiveViewer`, which shrinks the bounds in place of using 4.5 GB.

**Role.** Edge.
