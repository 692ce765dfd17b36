# A viewer who came late in a pause started over 4 s behind

**Found by** a tester of the feed.

**How it showed.** Viewers who joined near the end of a mixer's pause played 4.1 s behind, while those who were watching stayed under 4 s. In virtual time, with 50 ms for each request and pauses of 2.9 to 3.1 s, 21 newcomers were 4.0 to 4.1 or 5.7 to 5.8 s behind.

**Cause.** [The starting point](a-pause-leaves-new-viewers-behind.md) was at least one part before the end, and was given until the feed was 3.5 s behind. That left no time for the first downloads. After that a player started its whole hold-back before the end.

**Fix.** The starting point may be 0.3 s before the end, and is given until the feed is 4 s behind. A viewer who asks when it is over 3.4 s behind has no safe start, so their playlist waits until the feed goes on, or is 4 s behind as all its viewers then are.

We first tried a start 0.1 s before the end, and no wait. hls.js in Chromium showed that frame but did not play until more came, and then stayed 4.05 to 4.10 s behind in three trials. From 0.3 s it played at once, and stayed 3.87 s behind, in one.
With the fix, five that joined late in a pause began 3.53 to 3.88 s behind. Five seconds later they were 3.59 to 4.00 s behind.

Once the feed itself is over 4 s behind, a newcomer still starts a whole hold-back before its end, and [catches up](../../docs/reference/promises.md). In mixers' pauses of 2.6 to 2.9 s that was up to 6.2 s behind, as before the fix.

**Cost.** A first playlist in that part of a pause takes up to 0.6 s longer. A player that needs over 0.3 s from its playlist to its first picture can still start over 4 s behind, by the excess.

**Test.** `TestAViewerWhoComesLateInAPauseIsNoFurtherBehindThanTheOthers` in internal/edge.

**Role.** Clients.
