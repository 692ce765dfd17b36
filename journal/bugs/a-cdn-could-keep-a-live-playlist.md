# A CDN could keep a live playlist

**Cause.** Playlists and downloads had only `no-cache`, and refusals only `no-store`. A cache that goes by `max-age` alone then applies its own
lifetime. The refusals that `net/http` writes, such as a 416 or the 404 of an unknown path, had no `Cache-Control` at all.
This was found by reading, and no CDN was run.

**Fix.** Each has `max-age=0` too, and [the manual](../../docs/guides/viewers.md#caches) gives the settings that no header can replace.
A blocking reload keeps its 6 s, by which a cache gives one answer to all who waited.

**Measured,** once on a busy machine, with the configurations in `deploy/`. Of 30 equal blocking reloads, Varnish answered 29 from the
first one's fetch. Their times differed by 0.23 s through Varnish and 0.62 s through nginx. Through both, the playlist moved on, a segment that had been a 404 was served, and a range was right.

**Tests.** `TestStatusAndCaching`, `TestNoCacheMayKeepADownloadOrARefusal`.

**Role.** Edge.
