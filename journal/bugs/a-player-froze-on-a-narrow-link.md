# Over HTTP/2, a player on a narrow link froze and never fell back to sound

**Found by** an independent test of the clients, with Chromium behind `tc tbf`.

**How it showed.** At 150 kbit/s, twice what the sound needs, the player stood still for 34, 59, 59 and 40 of 60 s. Over HTTP/1.1 it played sound after 5 and 8 s.

**Cause.** A request was made anew after 1.5 s without headers. Over HTTP/2 the answer that was given up stays in the connection, so each try waited behind the last and added a copy. The adapter was asked again only once a download had ended.

**Fix.** Each silence doubles a request's patience, up to 6 s. A player that has run dry, has waited 2 s for a part, and knows its link to be too narrow for the smallest video, drops that download for the sound.

| patience | seconds of 60 without playing |
|---|---|
| doubles at once | 18, 16, 18, 22 |
| doubles once every edge has failed twice, which would leave failovers as they were | 38, 38, 24 |

All seven runs ended playing sound.

**Not fixed.** The edge had written the whole 125 KB part of 2 Mbit/s before the link fell, and that takes the link for 7 s or more. It is a known issue. Writing less at a time to every fast client was not tried.

**Cost.** Once all edges have been silent for 4.5 s, a new request is made every 6 s, and not 1.5.

**Test.** `web/test/player.js`, and for what remains `TestAClientThatWasFastAndGivesUpAFileIsSentLittleMoreOfIt` in internal/sys/h2.

**Role.** Clients.
