# A slow round trip condemned held speech

**Found by** an independent test of the media path. A guest was unmuted during a stall, and up to 2.4 s of what followed were dropped as muted.

**Cause.** The whole hold was judged once, by the first answer to arrive. That is the oldest check's, so its bound is seconds too early.

**Fix.** A packet without bounds can release held packets, but not discard them. Each later round trip judges the rest again, until one with bounds settles it.

**Cost.** Packets from under the mute stay in memory a little longer, and the hold is read once for each round trip.

**Test.** `go test ./internal/relay -run UnmuteInAStall`.

**Role.** Relay.
