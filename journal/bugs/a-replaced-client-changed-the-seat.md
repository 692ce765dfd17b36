# A client that had been replaced still changed the seat

**Found by** a tester of the clients.

**How it showed.** A laptop woke without its camera, and sent `video_off`, which hid the video of the phone that had taken over. A device that could not reach the relays gave up and sent `leave`, which freed the seat of the next one.

**Cause.** Offers named their client, and changes did not.

**Fix.** A change may name its client, which is then a session like [an encoder's](an-old-encoder-freed-the-new-ones-seat.md). The seat is that of the latest to join, and the ledger refuses another's leave and changes of devices.
Our client names itself, and ends as `replaced` on such a refusal. When it joins a seat that is taken, it announces both its devices, whatever signaling says of them.

**Cost.** An optional field. Two events more when a page is reloaded. A client that joins and never connects still replaces the earlier one, at that one's next change of devices.

**Test.** `TestAClientThatWasReplacedCannotChangeTheSeat` in internal/control, and `TestABrowserThatWasReplacedHidesNobodysVideo` in e2e.
