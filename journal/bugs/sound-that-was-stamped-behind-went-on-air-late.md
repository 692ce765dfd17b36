# Sound that was stamped behind its picture went on air late

**Found by** an independent test of encoders.

**How it showed.** After each unmute, an RTMP encoder lost as much more speech as its two tracks' timestamps were apart.

**Cause.** The edge dates both tracks by the quicker, so the sound seems queued. The relay then added `encoding_ms`, which already covers each track's usual delay.

**Fix.** The least lag that the sound has ever had on the connection counts towards `encoding_ms`. A lag that arose later does not, nor one that leaves under 200 ms of that time. Video gets no such credit, since its lag may be a real lookahead.

**Not fixed.** An encoder that has paused and answers no ping, or that has fallen behind by degrees, sends what a queue would.
TCP's own round trip ends at any proxy, and a quick ping says nothing of a queue inside an encoder that has no time to spare.

**Cost.** Such an encoder has less margin beyond the time that its key states.

**Test.** `TestSoundThatIsAlwaysBehindItsPictureGoesOnAirNoLaterForThat`.

**Role.** Relay.
