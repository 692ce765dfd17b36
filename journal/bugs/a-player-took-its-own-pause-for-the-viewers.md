# A player took its own change to sound for the viewer's pause

**Found by** an independent test of the clients.

**How it showed.** After 15 s at 100 kbit/s the watch page said PAUSED and then REPLAY, and stayed 8 to 9 s behind on a fast link, in three runs of four.

**Cause.** A video counted as paused by its viewer if it had played anything. A new source pauses it, and Chromium counts the seek that follows as played.

**Fix.** It counts so only once the present source has fired `play` or `playing`. With `play` alone, an independent test found a pause missed on a page that had called `video.play()` first. The same case then ended 1.8 s behind, in one run.

**Cost.** None.

**Test.** `web/test/player.js`.

**Role.** Clients.
