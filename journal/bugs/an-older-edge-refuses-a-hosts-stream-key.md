# An edge of 0.6.0 refuses a host's stream key for a guest

**Found by** an independent test of recent fixes, on a real cell.

**How it showed.** With one edge left on 0.6.0, the encoder was told that the room could not be reached. The operator's key worked.

**Cause.** The key has `ROOM@MAKER`, which that edge takes for the room's id.

**Fix.** The old edge reads every byte of a key, so the maker has no place that it would skip. Leaving the maker out would let the key outlast a hand-over.
Leaving such edges out of the key's URLs fails if they share a URL with new ones. Since [the format is 8](the-format-did-not-rise.md), control knows whether any is left, and refuses such a key until then with `unavailable`, naming the node.

**Cost.** During an upgrade, a host gets no key for a guest. The operator does.

**Test.** `TestBesideAnEdgeOfFormat7OnlyAHostsStreamKeyForAGuestWaits`. It replaces an expected failure that read a key as 0.6.0 does.

**Role.** Control.
