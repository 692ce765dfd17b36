# Behind Varnish, an edge's restart made the count of viewers 0

**Found by** an independent test of the clients.

**How it showed.** 20 viewers played on, and their count was 0 for 4 s, at 1 of 8 restarts in one load and 3 of 21 in another.

**Cause.** Varnish's round robin can send the beginning of every segment to one edge. Once restarted, that edge's empty report replaced its last, and a new count takes five segments.

**Fix.** If an edge at which a room was being watched is silent, or has forgotten fetches that it had reported, the room's count does not fall until 7 s after that edge's last answer.

**Options.** Keeping the old report and adding the new one is not enough. The fetches between the last round and the restart are lost, and two empty segments of three make a median of 0. A death had the same gap.

**Cost.** A control node keeps two reports for each edge. Viewers who leave at an edge's restart are counted for up to 7 s more.

**Test.** `TestAnEdgesRestartOrDeathDoesNotChangeTheCount` in internal/wire/audience.

**Role.** Edge.
