# The watch page's replay left out the segments that had failed in an outage

**Found by** a second tester of the feed.

**How it showed.** An edge restarted while the stores were down. Afterwards the replay of a live show played over holes of 5 to 8 s in all.

**Cause.** While a playlist is live, hls.js marks a segment whose retries are used up as a gap, for good.

**Fix.** A replay never uses up a segment's retries. It says meanwhile that the feed cannot be reached.

**Cost.** None.

**Test.** e2e `TestAReplayLeavesNothingOutAfterItsSegmentsFailed`.

**Role.** Clients.
