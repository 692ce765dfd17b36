# A short pause of its relay left an encoder out of the recording

**Found by** a tester of the clients.

**How it showed.** An encoder's relay was paused for 2 s, and [lost its post](a-pause-ended-an-encoders-show.md). The recording lacked the encoder for 1.7 s, although all of it was in the relay's socket.

**Cause.** A failover ended the feed's wait after about a second of the 3 s that it may take.

**Fix.** A relay marks an encoder's packets. The mixer lets each part become 2.2 s late for a relay that has lost its post while it had such a speaker, until that has been silent for 5 s.
A relay whose port refuses is dead, and is not waited for.

## What cannot be had

A longer pause looks like the death of the relay's machine, after which the feed must go on within 3 s, and a saved part never changes. So a pause of 3 s still lost 0.1 to 0.55 s, and one of 4 s lost 1.2 s. One of over 5 s loses all.
`TestAnEncoderIsRecordedThroughALongPauseOfItsRelay` shows that, and is expected to fail. `TestAnEncoderIsRecordedThroughAPauseOfItsRelay` shows it by chance.

The same wait would not do for [speakers whose two relays fail](a-mixer-with-no-relay-records-silence.md#what-cannot-be-had). After a real death their picture stands still for 1.5 to 3 s while they connect anew, and a stall would come on top of that.

**Cost.** When the machine of an encoder's relay dies, that room's announcements are up to 2.8 s apart and its viewers stall for about 0.8 s (both calculated), where they did not stall. A bit on trunks, in format 5.

**Test.** `TestAnEncoderIsRecordedThroughAShortPauseOfItsRelay` in `e2e`, `TestAFeedWaitsAWhileForAnEncodersRelayThatHasLostItsAssignment` in the mixer, and `TestAMixerIsToldWhichPacketsAreAnEncoders` in the relay.

**Role.** Mixer.
