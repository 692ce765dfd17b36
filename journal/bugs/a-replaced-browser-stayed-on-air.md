# A browser that an encoder had replaced stayed on the air

**Found by** a tester of the clients.

**How it showed.** A host in the studio posted to `whip` with the same token. For 16 s the feed had the encoder's picture with the studio's sound, and what the encoder said was in no segment.

**Cause.** An encoder connects to the primary alone. The browser found that relay silent, and moved to the standby, which knew nothing of the encoder.

**Fix.** When an encoder takes over a seat, control has the standby close that speaker's connections. The browser then hears neither relay, offers afresh, and is refused.

**Cost.** Such a post waits up to 500 ms for a standby that does not answer. If control cannot reach a standby that the browser can, the browser stays for as long as before.

**Test.** `TestAnEncoderTakesOverFromABrowserAtOnce` in e2e.
