# A short pause of its relay took an encoder off the air for good

**Found by** a tester of the clients.

**How it showed.** A WHIP encoder's relay was paused, or cut off from control, for 1.5 s. The encoder went on sending, noticed nothing, and was never again in the recording.

**Cause.** Control took the room from the relay, which shelved it 2 s later and closed the connection. An encoder follows no move.

**Fix.** A relay does not shelve a room whose encoder it still hears, and names it in its heartbeat. Control then makes it the room's standby, whose speakers the primary and the mixer get as ever.
The names are exact, since the Bloom filter of sheltered rooms would draw other rooms to the relay too. A real death is handled as before.

A tester of this fix found three holes. After 4 s the ledger no longer tells the relay of the room, which closed the connection: it now keeps it, off the air, for up to a minute.
A second such relay found no post: it now takes the primary's, if nobody depends on that. And a later encoder's offer closed the earlier one on the standby, though it never connected:
that is now left to [the relays' comparison](two-clients-on-two-relays.md), or to the earlier one's silence just then (`TestOnlyAnEncoderThatFallsSilentAtATakeoverIsClosed`).

**What is left.** The time until then is recorded only [after a short pause](a-short-pause-left-an-encoder-out.md). To keep the relay's post would leave the other speakers with no standby after a real death.

**Cost.** A field in the heartbeat. A relay gets 16 rooms back in a second, and their other speakers connect to a new standby once more.

**Test.** `TestAnEncoderOutlivesAPauseOfItsRelay` and `TestAnEncoderOutlivesALongPauseOfItsRelayUntilAnotherConnects` in e2e, and `TestARelayGetsBackARoomWhoseEncoderStillSendsToIt` and `TestTwoRelaysGetBackARoomWhoseEncodersSendToThem` in internal/control/placement. `TestAnEncoderIsRecordedThroughALongPauseOfItsRelay` shows what is left.

**Role.** Control.
