# A new player fired the last room's timed messages

**Found by** an independent test of the clients, in Chromium.

**How it showed.** A page stopped one `Player`, and made another on the same video for another room. The new timeline fired the first room's messages, and dropped its own where their versions were equal.

**Cause.** A text track cannot be taken off its element, and its cues outlast the source. The first timeline left its cues and its listeners there, and a timeline reads every track of the element.

**Fix.** A timeline takes a signal, at which it removes both. A player gives it its own. Reading only one's own track would not do, since hls.js and Safari make the tracks themselves.

**Cost.** None.

**Test.** "a video that plays another feed fires only that feed's messages, and only at the new timeline", in `web/test/timeline.js`.

**Role.** Clients.
