# A client that had been replaced still changed the seat

**Found by** a tester of the clients.

**How it showed.** A laptop woke without its camera, and sent `video_off`, which hid the video of the phone that had taken over. A device that could not reach the relays gave up and sent `leave`, which freed the seat of the next one.

**Cause.** Offers named their client, and changes did not.

**Fix.** A change may name its client, which is then a session like [an encoder's](an-old-encoder-freed-the-new-ones-seat.md). The seat is that of the latest to join, and the ledger refuses another's leave and changes of devices.
Our client names itself. When it joins a seat that is taken, it announces both its devices, whatever signaling says of them.

At first our client ended as `replaced` on such a refusal. A tester of that fix posted from an encoder that never connected, and the host left the air at their next touch of the microphone.
Now only a relay's refusal ends it. If its relay still serves it 10 s after a refused change, it joins again and repeats the change. And a client that cannot connect sends `leave` only if it found the seat free.

**Cost.** An optional field. Two events more when a page is reloaded. After a later client has joined and never connected, the earlier one's next change of devices reaches the room 10 s late,
and its leave is refused, so that the seat times out.

**Test.** `TestAClientThatWasReplacedCannotChangeTheSeat` in internal/control, and `TestABrowserThatWasReplacedHidesNobodysVideo` and `TestAnEncoderThatNeverConnectsLeavesTheHostOnAir` in e2e.

**Role.** Control.
