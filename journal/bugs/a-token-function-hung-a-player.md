# A token function that never answered hung a player

**Found by** an independent reading of the client packages, and then shown in fake time.

**How it showed.** One call that never settled, as a `fetch` on a dead connection, froze the picture for good once the last token had expired. `play()` did not return even after `stop()`.

**Cause.** Every request shared the one renewal that was under way, and nothing bounded that.

**Fix.** The JavaScript player calls the function again after 10, 20 and then every 40 s, and takes the first outcome of any call. A plain timeout was not chosen, since a backend that is only slow would then never be heard.

Every other wait of both packages was read for the same mistake:

| wait | verdict |
|---|---|
| Go's `Renew` had only its caller's context. | It now has 10 s, and twice as long after each timeout. Its calls stay serial, as programs may rely on that. |
| `play()` of a recording waited for `sourceopen` or `updateend` after `stop()`. | It now returns at the stop. |
| The pages' share and download buttons asked an edge with no limit, and ignored clicks meanwhile. | They give up after 10 s, and say so. |
| Requests, signaling, downloads, the directory, `discover`, the probes of sites | Each already has a limit, or is not waited for. |

**Cost.** A backend that takes over 10 s gets a second call from each viewer.

**Test.** `web/test/access.js`, `web/test/player.js`, and `TestARenewalThatHangsIsTriedAgainWithMoreTime` in player. The buttons' limit has none.

**Role.** Clients.
