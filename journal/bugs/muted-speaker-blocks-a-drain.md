# A muted speaker kept a relay's drain from ending

**Found by** a second tester of the speakers' path.

**How it showed.** With a speaker muted and no encoder, a drained relay still ran 35 s later.

**Cause.** [Our own fix](move-takes-an-encoder-off-the-air.md) waited for anyone who listens at a standby. A muted speaker's sender reports count as listening, and they go on in a connection that has been left.

**Fix.** A standby shelters a room only for RTP.

**Cost.** A muted client that sends no RTP and has lost its signaling can lose its relay to a planned move. It is not on air, and connects again once signaling is back.

**Test.** `TestADrainEndsBesideMutedSpeakers` in e2e; `TestARelaySaysWhichSpeakersHaveNoOtherRelay` in internal/relay.

**Role.** Relay.
