# A short last talk spurt under a mute was saved in the quarantine

**Found by** a whole run of CI, in `TestSmallZombiesScenarioKeepsEveryPromise`.

**How it showed.** `absent` broke. The quarantine had 18 audio packets from 1.4 s after a mute, just before the room's end, and no video.

**Cause.** A silence may be a stall, so the packets that end it had only the last answered probe for a lower bound. In traced runs that was up to 2.3 s before their capture. A steady second or the next spurt raises the bound, and a short last spurt has neither.
That run of CI was not traced. We found this cause by reading, and the test shows the same.

**Fix.** A stalled link holds all tracks, so the stall is no longer than the least of their lags. If pictures have kept coming, there was none.

**What is left.** A muted speaker who sends audio alone can still have such a spurt in the quarantine.

**Cost.** None that we measured.

**Test.** `TestAShortLastTalkSpurtUnderAMuteIsNotStored`.

**Role.** Relay.
