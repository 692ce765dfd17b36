# Without MediaSource, the page said LIVE over a frozen picture

**Found by** an independent test of the pages.

**How it showed.** In Chromium's own HLS player, the picture stayed frozen after 4 s in which a proxy answered with an error page. After 12 s offline it played on that far behind. The badge said LIVE in both cases.

**Cause.** The player gave such a browser its source once, and judged its state by the playlist alone.

**Fix.** The player compares the video's progress with the feed's. Its state is `waiting` while the picture stands still or has lost over 3 s. It then gives the browser a new source, at an edge that has just answered.
A live source is replaced only once the feed has gained 3 s on it, since a new one starts 2.2 s before the end, and would go backward in a feed that stands still. A replay goes on from its place.

**Cost.** A viewer who resumes after a pause in such a browser returns to the live end.

**Test.** "a picture that such a browser has let freeze" and the two after it in web/test/player.js. No iPhone has run it.

**Role.** Clients.
