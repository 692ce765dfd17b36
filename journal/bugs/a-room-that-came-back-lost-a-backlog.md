# A relay that got a room back dropped a stalled link's speech

**Found by** an independent test that checked what speakers sent against the feeds, the tracks and the quarantine.

**How it showed.** A guest's link stalled for 24 s, so they sent to the standby. That relay lost the room in a pause, the control nodes restarted, and it got the room back. Nobody was muted, but 20 s of speech and video were saved nowhere, and were counted as `muted_packets`.

**Cause.** After a cold start, a lost room leaves the relay's mirror at once. The relay took the missing seats for empty ones, and ended each connection's time in its seat for good. Only the lack of a proof of the seats kept later packets from being dropped, and the room's return brought that proof.

**Fix.** A relay keeps the last seats that it had, and suspends their timelines: an open interval is sure up to then, and unverified afterwards. It forwards nothing, and connections close as they do when their own client replaces them. If the room comes back, the old seats are compared with the new, as after any cut. An interval that has gone on is whole again. The same holds for a room that the relay has let go. This replaced the rule that kept WHIP encoders seated and muted.

**Weighed.** The prototype emptied the seats, and added an unknown interval at the return. That lost nothing, but left 22 s only in the quarantine. The same test now has all of it in the track.
We also weighed leaving the intervals open, as a relay that is cut off does. But a relay whose mirror lacks a room confirms a mute without learning of it, so it must not take more packets under that mute's cutoff.

**Cost.** None.

**Test.** `TestARelayThatGetsARoomBackHasAllThatAStalledLinkThenDelivers`, `TestARelayThatGetsARoomBackAirsNothingFromAMuteThatItMissed`, and the random shows of `TestNoLateNewsOrLostRoomLosesOrLeaksAFrame`.

**Role.** Relay.
