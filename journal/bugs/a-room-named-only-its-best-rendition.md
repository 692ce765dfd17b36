# A public room named only its best rendition

**How it showed.** An application gave players the URLs in a room's `feeds`. Those name `index.m3u8`, which is 720p alone and has no backup edge, so a viewer on a slow link stalled. The manual said to use `main.m3u8`, which no field named.

**Fix.** A room has `adaptive_feeds` too. Changing `feeds` was not chosen, since programs read that playlist as a media playlist, as it is documented.

**Test.** `TestARoomNamesItsAdaptivePlaylistBesideItsFeed` in internal/control.

**Role.** Control.
