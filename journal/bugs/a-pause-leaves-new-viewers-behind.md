# A pause of over 2 s leaves new viewers behind (open)

**Found by** a tester of the feed.

**How it showed.** In virtual time, 35 viewers who came in a pause of 2.2 s, and 48 in one of 2.6 s, played over 4 s behind.

**Cause.** A first playlist waits for a paused feed only until that is 2.6 s behind, and a player starts a fixed way before the playlist's end.

**Attempt.** Waiting until 3.3 s mends it, and makes first pictures take 2.25 s in a failover of 3 s beside a dead edge, which breaks another promise. We undid it. Left to try: `EXT-X-START`, to start a newcomer nearer the end. The lab's viewer does not read that tag.

**Cost.** None.

**Test.** `TestAPauseOfOverTwoSecondsLeavesNoNewViewerBehind`, expected to fail. It includes the 2.2 s that the sweep once had.
