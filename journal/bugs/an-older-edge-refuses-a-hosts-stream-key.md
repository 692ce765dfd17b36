# An edge of 0.6.0 refuses a host's stream key for a guest

**Found by** an independent test of recent fixes, on a real cell.

**How it showed.** With one edge left on 0.6.0, the encoder was told that the room could not be reached. The operator's key worked.

**Cause.** The key has `ROOM@MAKER`, which that edge takes for the room's id.

**Not fixed.** The old edge reads every byte of a key, so the maker has no place that it would skip. Leaving the maker out would let the key outlast a hand-over.
Control could leave such edges out of the key's URLs, but they have the same format as new ones, and may share a URL with them. Neither was built.

**Test.** `go test ./internal/token -run EdgeOfTheLastRelease -v` is expected to fail. It reads a key as 0.6.0 does, and runs no old edge.
