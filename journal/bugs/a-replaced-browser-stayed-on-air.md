# A client that an encoder had replaced stayed on the air

**Found by** a tester of the clients.

**How it showed.** A host in the studio posted to `whip` with the same token. For 16 s the feed had the encoder's picture with the studio's sound, and what the encoder said was in no segment.
A second encoder that posted during a drain was never in the feed, as the first went on at the old relay.

**Cause.** An encoder connects to the primary alone. The browser found that relay silent, and moved to the standby, which knew nothing of the encoder.

**Fix.** When an encoder takes over a seat, control has the room's other relay close the connections of that speaker's older clients, and tries again each second until it has. The browser then hears neither relay, offers afresh, and is refused.

**Cost.** One request more for such a post. If its control node dies, or cannot reach that relay for a minute, the earlier client stays as before.

**Test.** `TestAnEncoderTakesOverFromABrowserAtOnce` in e2e, and `TestAHangUpClosesOnlyOlderClients` in internal/relay.
