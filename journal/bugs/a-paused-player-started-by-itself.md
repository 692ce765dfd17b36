# A paused player started by itself

**Found by** an independent test of the clients.

**How it showed.** A viewer on a narrow link, with sound alone, paused. The link recovered, and 7 to 14 s later the video played.

**Cause.** Bringing the picture back takes a new source, and `autoplay` was always on.

**Fix.** One method sets every source, and turns `autoplay` off if the viewer has paused. A pause that comes with an error is not taken for the viewer's. A paused player does not jump to the live end while its new source opens.

**Wrong at first.** `autoplay` went off at each pause. But a browser that pauses a muted video out of view needs it to resume.

**Cost.** If the source changes during such a pause, that passes for the viewer's, and they must press play.

**Test.** "a viewer's pause outlasts a change of source" in web/test/player.js.

**Role.** Clients.
