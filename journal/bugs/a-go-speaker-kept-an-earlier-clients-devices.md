# A Go speaker kept the devices of the client that it replaced

**Found by** an independent test of the clients.

**How it showed.** A client turned its camera off, and a Go speaker took the seat over. None of its 178 pictures was in the feed, a track or the quarantine, and no error said so. The seat kept the old name too.

**Cause.** The seat still said `video: off`, so the relays withheld the video. The RTMP, WHIP and JavaScript clients all reset the devices after a takeover, and `speaker.Join` did not.

**Fix.** It does so once it has connected, and sets its name. If the devices cannot be turned on, the speaker stops with that error.

**Test.** `TestAGoSpeakerStopsSoonAfterAnotherClientHasTakenItsSeat` in e2e, which now checks the seat too.

**Role.** Clients.
