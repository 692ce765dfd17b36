# An unmute that the mixer heard of late was left out of the recording

**Found by** a tester of the feed.

**How it showed.** A room's mixer alone was cut off, and a guest was unmuted meanwhile. That was written and not acknowledged, as it [could not reach the mixer](an-unmute-that-no-relay-heard.md).
The relays obeyed it, and the recording lacked the guest until the cut was mended: 2.7 s in a cut of 3.5 s.

**Cause.** A mixer that got its trunk back before the seats mixed that time without the guest, and no ledger refuses a part for that. One that had the seats put them on air only from when it learned of them.

**Fix.** A stream's name has the version of the seats with which it began. So a mixer sees from the packets that it has missed a join or an unmute, and cuts nothing until it has the seats.
It waits for as long as it lacks the ledger, and then for 4 s, since a forced quorum may have lost that change. The spell then begins with its first packet.

**Cost.** A mixer that gets a room's packets, and its seats from neither the ledger nor a relay, leaves that time to the relays' archives, where it mixed it without that speaker.

**Test.** `TestAnUnmuteThatTheMixerHearsOfLateIsRecorded` and `TestAFeedWaitsOnlySoLongForSeatsThatTheLedgerLacks` in internal/mixer.

**Role.** Mixer.
