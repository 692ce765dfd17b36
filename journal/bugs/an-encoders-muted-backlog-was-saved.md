# An encoder's muted backlog was saved

**Found by** an independent test of the edges.

**How it showed.** An RTMP encoder's link stalled across an unmute, and its relay was drained meanwhile. Its track had 2.8 s of what was said under the mute.

**Cause.** The new relay took a round trip with the edge as proof that the first packets had met no stall. The stall was behind the edge.

**Fix.** The edge's sender reports say which media time is due now, by the quickest sample ever. A relay dates a `muxed` sender's packets by them, and holds those that come before the first. The edge sends a report ahead of a connection's first media.

**Not chosen.** The edge could drop the backlog itself, but it may have missed the news of the mute.

**Cost.** A `muxed` sender needs sender reports to get on air after an unmute. No format changes, and the earlier build's edges send those reports too.

**Test.** `TestAnEncodersMutedBacklogStaysOffAirAtANewRelay` in internal/relay.

**Role.** Relay.
