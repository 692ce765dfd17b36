# A client that an encoder had replaced stayed on the air

**Found by** a tester of the clients.

**How it showed.** A host in the studio posted to `whip` with the same token. For 16 s the feed had the encoder's picture with the studio's sound, and what the encoder said was in no segment.
A second encoder that posted during a drain was never in the feed, as the first went on at the old relay.

**Cause.** An encoder connects to the primary alone. The browser found that relay silent, and moved to the standby, which knew nothing of the encoder.

**Fix.** Before an encoder that takes over a seat is answered, the ledger has that in the room's seats. Every relay but the encoder's closes the seat's older connections when it reads so. The browser then hears neither relay, offers afresh, and is refused.
The first fix sent the other relay a request, which was lost if its control node died. A tester of it found that it also missed a browser that had not yet offered to the standby.
So for 10 s the standby now refuses older clients as busy. It does not end them, as the encoder may never connect.

**Cost.** One write more for such a post, which counts against the speaker's rate of changes. If the encoder never connects, the earlier client has no standby for 10 s. A relay that is cut off from control keeps the earlier client until it has the seats again.

**Test.** `TestAnEncoderTakesOverFromABrowserAtOnce` in e2e, `TestATakeoverIsInTheLedgerBeforeTheEncoderIsAnswered` in internal/control, and `TestATakeoverKeepsOnlyOlderClientsFromTheStandby` in internal/relay.

**Role.** Control.
