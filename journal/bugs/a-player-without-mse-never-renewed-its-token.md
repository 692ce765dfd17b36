# A player without Media Source Extensions stopped at its first token's expiry

**Found by** an independent test of the clients, in a Chromium with `MediaSource` removed. No iPhone was run, before or after the fix.

**How it showed.** In a private room the picture stood still once the first token had expired, though the `token` function had given another.

**Cause.** Such a browser plays a URL by itself, and that was set once. In a recording the player made no more requests, and so did not renew at all.

**Fix.** Each new token gives the video a new source. A replay goes on from its place, a live feed from its live end, and a pause stays. In a recording, a player with a `token` function reads the playlist once a second, which renews the token as it does in a live room.
A viewer whose clock is ahead by more than a token's life renews every 5 s. Their source is changed only once the edge refuses it.

**Cost.** In such a browser, the video loads anew at each renewal. Chromium's own HLS kept its place in a recording, within 0.5 s. It cannot seek in a room that is still live, so a replay of one lost its place there.

**Test.** "a browser that plays a recording by itself gets each token in time, and keeps its place and its pause", and the two after it, in web/test/player.js.

**Role.** Clients.
