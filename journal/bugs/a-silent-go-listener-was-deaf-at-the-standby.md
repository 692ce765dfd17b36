# A Go speaker that wrote nothing was deaf at the standby

**Found by** an independent test of the clients.

**How it showed.** A speaker with `Listen` that wrote no audio, as a bot that transcribes, heard nothing for as long as its path to the primary was cut. `Err` was nil.

**Cause.** A standby sends media only where RTP arrives, and a primary that has seen the speaker's media at the standby waits for RTP too. The JavaScript speaker sends silence for that. The Go one sent only what it was given.

**Fix.** While it has no media, a listening Go speaker sends a beacon every 100 ms: an FEC packet with no payload. A relay takes that as word of where the speaker listens, and as nothing else. Relays of 0.8.0 ignore it.

**Not chosen.** Frames of silence would enter the track and the others' `Frames`, and could pass the timestamps of speech that is written later. Sender reports also go to a relay that was left, when it asks for them. Browsers send padding on an idle connection.

**Test.** `TestASpeakerWhoSendsOnlyBeaconsHearsAtEitherRelay` in internal/relay, and `TestAListenerThatWritesNothingSendsBeacons` in internal/rtc/speaker.

**Role.** Clients.
