# Browsers played a kicked speaker under the next guest's name

**Found by** a tester of the speakers' path.

**How it showed.** With the primary cut off from the ledger, a kicked guest who went on sending was played in the seat's next guest's tile. The relay stayed up and primary.

**Cause.** Control ignored a relay's loss of the ledger, and a slot said nothing of who was in it.

**Fix.** A relay that alone has lost the ledger is degraded, as a mixer is. Every packet of a slot carries its speaker's number as a CSRC, and the JavaScript client plays a track only while its last frame named the seat's speaker. (Disabling the video track flashed black at each move, so it is taken out of the stream instead.) The Go client already went by the synthetic stamps.

**Cost.** 4 bytes a packet. A browser's slot starts up to one look at the sources (about 50 ms) later, after a join or a move. The bytes reshuffled a test of a listener without transport-cc, which showed that it had passed by its seed: 6 seeds of 14 failed before, since the queue dropped the reports that would have shown it. Many NACKs now make the relay send more reports, and 2 of 14 fail.

**Test.** `TestARelayWithoutTheLedgerLosesItsRooms`, `TestChromiumPlaysNobodyUnderAnothersName` and `TestFirefoxPlaysNobodyUnderAnothersName` in e2e; `TestEveryPacketOfASlotNamesItsSpeaker` in internal/relay.

**Role.** Clients.
