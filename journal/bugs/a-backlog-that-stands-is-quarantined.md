# Speech before a mute stays in the quarantine if its link never catches up

This bug is open.

**Found by** [an independent test of the gate](../audits/the-gate-under-stalls-and-pauses.md#1-seconds-of-speech-before-a-mute-are-only-in-the-quarantine-if-a-stall-drains-slowly).

**How it showed.** On links of 500 kbit/s that stall for 2 s in every 12, runs of up to 5 s of speech were only in the quarantine.

**A wrong guess.** The audit took it for a slow drain, and the unmute for part of the cause. In virtual time a drain that ends puts all but the last half second in the track, unmute or not.

**Cause.** We logged the bounds of each quarantined packet in a run of 30 rooms, and read the 16 longest runs. All had waited for 30 s, or until their connection ended. The link carried little more than the speaker sent, and had not caught up in that time.
A packet's upper bound is its arrival, less what later packets have gained on the clock. They had gained little, so the bound stayed seconds late, and reached into the next mute. The forward date was seconds earlier, and inside the time on air.

| option | verdict |
|---|---|
| Take the forward date, or the sender's reports, as the upper bound. | Rejected. A sender whose clocks have stood still for 4 s, behind a queue of 4 s on its downlink, gives the relay the same packets and round trips. Its muted speech would be dated 4 s early, and go to the track. |
| Wait for longer than 30 s. | Not built. The links in that run did not drain by its end. |
| Judge the quarantine again by later evidence. | Not built. It has the same need of a link that drains, or of a prompt report from the same client on another. |

**Tests.** `TestSpeechBeforeAMuteIsInItsTrackIfItsLinkStaysBehind` is expected to fail. `TestSpeechBeforeAMuteIsInItsTrackIfItsLinkDrainsSlowly` passes.

**Role.** Relay.
