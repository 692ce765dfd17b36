# RTMP tracks whose timestamps started apart were withheld, or out of step

**Found by** an independent test of the clients.

**How it showed.** An encoder stamped its pictures by its uptime, and counted its sound from 0. After an unmute its sound never returned: of 50 s, 49 were only in the quarantine. And a microphone that opened 0.5 to 3.5 s late, and counted from 0, stayed that far ahead of the picture.

**Cause.** A track that began took the other's offset, however far apart they were. The edge's reports then showed the lower track as queued by the whole difference, which nothing bounded or ever ruled out. The first skew also counted as an encoder's lookahead, which only video has.

**Fix.** Tracks that begin over 30 s apart have unrelated clocks, and are spliced. Sound that begins over 400 ms behind, or video over 4 s, has paused before its first sample. It is moved up like any track that paused, and counts as queued until a round trip with the encoder rules that out.
An earlier prototype only spliced. That left a microphone which opens 20 s late unheard for 20 s after every unmute.

**Cost.** Sound with true timestamps that its encoder holds over 400 ms longer than the picture, from the start, looks the same, and is now that much late. On real programs the feed has 46 of the 50 s after the unmute, and a late microphone ends within 24 ms of its picture.

**Test.** `TestTracksWhoseTimestampsStartApartAreSoonFreshAndInStep` and `TestSoundThatIsQueuedFromItsStartIsNeverReportedAsYoungerThanItIs` in internal/rtc/speaker.

**Role.** Edge.
