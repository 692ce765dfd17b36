# With all control nodes starved, feeds may hold for longer than 3 s (open)

**Found by** `sluggish.yaml`.

**How it shows.** With 97% of all three control nodes' CPU taken, announcements were up to 5.1, 8.6 and 9.6 s apart in three runs. Nothing is lost.

**Cause.** A part is announced only once the ledger has committed it, and an edge has read that. Both need the starved nodes. To announce without them would break the promises on saved parts and on kicks.

**Attempts.** [Fewer flushes, fuller packs and rarer pings](../a-starved-ledger.md) are kept, and a window, pausing edges and resting rooms are not. We then suspected [the read before a pack of several parts](recover-dropped-the-last-announced-parts.md),
and left it out, which is unsafe, to see the most that any design could gain there. Three runs gave 3.7, 8.1 and 15.4 s. So that read is not what keeps the test from its 3 s, and we put it back.

**Test.** `TestStarvedControlNodesAnnounceEvery3s` in e2e, expected to fail by chance.
