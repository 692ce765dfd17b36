# Replays at another cell's edge stalled its live feeds

**Found by** an independent test of the core.

**How it showed.** Two cells were 120 ms of round trip apart, with 1% loss and no cap on the rate. At one edge, 4 viewers followed the other cell's live rooms, and 96 watched its replays at 100 KB a second each. In three trials of 15 s, the live viewers fell 9.8, 8.5 and 14.4 s behind, and in the last, 33 of their 56 requests got 503. With the same replays at a neighbouring edge they fell 1.0 and 1.4 s behind.

**Cause.** Live and other requests had separate bounds, but one HTTP/2 connection. On such a path TCP limits that connection, and live parts waited in its queue. So did the heartbeats, and 300 ms without one ends a route with all its requests.

**Fix.** Segments outside the live window, replay playlists and thumbnails go on a second connection, `Mesh.Bulk`. One of those that is late no longer changes which edge the live requests go to. The small files that a room's first viewer needs stay on the first connection, although they count against the bound for requests that anyone can make up.

**Options.** A connection for each request, as `recording.mp4` has, would give replays more throughput. But anyone could then open 16,384 of them, and on a narrow path they would crowd out the live connection.

**Elsewhere.** A room's owner is asked only for heads, bans and parts of the live window. Downloads and forwarded tracks already had connections of their own. The other users of `Mesh.Multiplexed` carry offers, lists and API requests.

**Cost.** Up to two more connections from each edge to each other cell, while replays are watched. Replays still share the throughput of those: they got 1,099 and 1,239 segments of about 1,250.

**Test.** `TestReplaysFromAnotherCellDelayNoLiveViewer` in internal/edge, where a part waited 3 s without the fix, and `TestBulkRequestsHaveAConnectionOfTheirOwn` in internal/wire/mesh. In the case that showed it, live viewers now fell 0.9 and 0.6 s behind, and all 240 of their requests were served. That was with BBR. CUBIC is untested.

**Role.** Edge.
