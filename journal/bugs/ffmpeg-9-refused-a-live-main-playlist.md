# FFmpeg 9 could not open a live main.m3u8

**Found by** an independent test of the clients.

**How it showed.** FFmpeg 9.0.2 exited with `Master Playlist tag found in a Media Playlist`. Version 5.1 played the feed.

**Cause.** `EXT-X-START` stood before the variants. HLS allows that, but FFmpeg 9 takes the tag for the sign of a media playlist.

**Fix.** The tag is the last line, behind the other edges' variants. FFmpeg 9 then has all three renditions, and plays. It still logs that message.

**Not chosen.** Without the tag, [viewers would start further behind](../viewer-delay.md).

**Cost.** None.

**Test.** `TestTheMultivariantPlaylistEndsWithItsStart` in internal/edge.

**Role.** Edge.
