# A sender's clock dated muted speech before the mute

**Found by** an independent test of the speakers' media, and a review of the design.

**How it showed.** No node had a fault, and the host could download all of it.

|the sender|in the track|
|-|-|
|sent a report with each packet, 20 s ahead of it|12 s from after a kick, and 20 s from after a mute|
|had a hiccup of 0.28 s under a mute, and its timestamps then jumped by 5 s|2.5 s of sound and video|
|ran 5% fast, as FFmpeg does after any hiccup|1 s of sound and video|

The new random shows then found the same at an unmute. A jump or a fast clock within a stall dated muted speech after it, and listeners heard that. Timestamps that jumped back dated video into an earlier pause, where the mixer dropped it.

**Cause.** Later packets and reports lowered a waiting packet's upper bound without limit, and the lower bound followed it. A backlog's lower bound came from its own timestamps alone.

**Fix.** [Each bound needs the relay's own evidence too](../two-witnesses.md). Timestamps that go back are a discontinuity at once, since no queue does that.

**Cost.** See there. The three cases now leave nothing in the track on real programs.

**Test.** `TestNoSendersClockDatesLaterSpeechBeforeAMuteOrAKick`, `TestAJumpWithinAStallDatesNoMutedSpeechAfterTheUnmute` and `TestNoSendersClockOrRepairsLoseOrLeakAFrame` in internal/relay.

**Role.** Relay.
