# A muted talk spurt was quarantined when a report was lost

**Found by** the first whole run of CI on eight cores, in `TestSmallZombiesScenarioKeepsEveryPromise`. Its cores were quiet.

**How it showed.** The quarantine had 18 audio frames from 1.38 s after their speaker's mute, on a good link with no fault. `absent` allows 1 s. Nobody but the operator could get them.

**Cause.** Sixteen more runs of the same seed passed, but their records showed that the frames were a whole talk spurt of 360 ms, after 22 s of silence.
A silence may have been a stall, so the packets that end it are dated by the last probe that their sender has answered. Probes were sender reports, one a second. If the one after the mute was lost, the bounds reached back over the mute.
A longer spurt is saved by its later packets, which follow the next answer. A short one had nothing more to narrow it.

**Fix.** The relay already sent ICE checks after an unmute until one was answered. It now does the same after a mute, from `onair.SenderLag` on. That adds no timer and no kind of evidence.

| the same spurt in virtual time, with 5% loss | shows that quarantined it, of 300 |
|---|---|
| before | 7 |
| with the checks | 0 |

**Cost.** One check and its answer for each mute and connection. A sender that answers no checks gets up to five a second for 30 s, as after an unmute.

**Wrong guesses.** The room's standby moved a second after the spurt, so we first suspected interim records that were adopted without their withdrawal. Then we suspected the relay's clock, which the scenario had skewed during the silence. The reproduction has neither.
The fix at first seemed to do nothing, because the rig's guests answer checks only if they send no RTCP. Real clients answer both.

**Test.** `TestAShortTalkSpurtSoonAfterAMuteIsNotQuarantinedIfReportsAreLost`. The failed run itself left no record, so that it had this cause is an inference from the match in length and time.

**Role.** Relay.
