# A paused player started by itself

**Found by** an independent test of the clients.

**How it showed.** A viewer on a narrow link, with sound alone, paused. The link recovered, and 7 to 14 s later the video played.

**Cause.** Bringing the picture back takes a new source, and `autoplay` was always on.

**Fix.** `autoplay` follows the viewer's choice, and one method sets every source. A pause that comes with an error is not taken for the viewer's. A paused player does not jump to the live end while its new source opens.

**Cost.** None.

**Test.** "a viewer's pause outlasts a change of source" in web/test/player.js.
