# A crowd lost thumbnails in another cell

**Found by** an independent test of the edges.

**How it showed.** Of 400 requests for another cell's thumbnail, up to 237 were closed with no answer.

**Cause.** Each was proxied as a download, and took one of the 128 places for those.

**Fix.** They share their fetches, as requests for a playlist do.

**Cost.** A request may wait for the fetch that is under way, and then for its own.

**Test.** `TestACrowdInAnotherCellSharesItsThumbnail` in internal/edge.

**Role.** Edge.
