# A pause of over 2 s left new viewers behind

**Found by** a tester of the feed.

**How it showed.** In virtual time, 35 viewers who came in a pause of 2.2 s, and 48 in one of 2.6 s, played over 4 s behind.

**Cause.** A first playlist waited for a paused feed only until that was 2.6 s behind, and a player starts a fixed way before the playlist's end. Waiting until 3.3 s made first pictures take 2.25 s in a failover.

**Fix.** No playlist waits. While the feed is 1.5 to 3.5 s behind, the first one has an `EXT-X-START` that places a newcomer 3.4 s behind the present, or one part before the end. The lab's viewer now reads that tag
as hls.js does: the starting point is then fixed, and does not keep up with the time that the first downloads take.
In pauses of 2.2 s, hls.js in Chromium then played 3.6 to 3.7 s behind, where it had played 5.0 to 5.3. It adds 0.2 s of its own, which is why the tag begins at 1.5 s, and not at 1.7 as the wait did.

**Cost.** A player that ignores the tag has lost the wait, and starts over 4 s behind in a pause of 1.2 s or more. So does one that needs over 0.6 s from that playlist to its first picture.
A newcomer has less in their buffer, and stalls if the pause goes on, though no sooner than those who were watching.

**Test.** `TestAPauseOfOverTwoSecondsLeavesNoNewViewerBehind` and `TestOnlyAFirstPlaylistInAPauseSaysWhereToStart` in internal/edge.

**Role.** Clients.
