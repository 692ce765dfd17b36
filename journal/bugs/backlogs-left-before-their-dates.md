# Backlogs left the queue before the evidence that dates them

**Found by** `stalls.yaml`, with a build that printed the bounds of each packet that left a queue for a track or the quarantine, and how far each saved frame lay from its capture.

| seed | what was seen | cause | fix |
|---|---|---|---|
| 905 | 1.9 s were only in the quarantine. | A stall of 20 s drained in the second before the room's end, and its speaker then left that relay. Only a fresh sender report could give a lower bound. The packets left 1 s after their arrival, just as the relay first asked for one. | After an end they wait for that report, or for 2 s. The report settles the queue at once. |
| 905 | The same. | A report is fresh if it follows the answer to an ICE check by under 300 ms. The check and the request leave together, so jitter let the report overtake the answer half of the time. | The check before then serves, with a bound that is 250 ms wider. |
| 905 | One frame, from 1.5 s before a mute, was only in the quarantine. | The relay logged it for the track with an upper bound that was 1.05 s late, the time that the link took to drain. The store found that too near the mute. | After an end, a packet within 1 s of its interval's end waits for the report too. |
| 905 | Two pictures did not decode. | A relay had kept the video since the last keyframe for a stall that a mute overtook. A mixer's new subscription made it log that at once, 2 s before the stalled frames. The mixer passed over it, and the frames then went to a store alone. | Repeating the context of an open interval no longer uses up that of an ended one. |
| 1105 | 12 s lay 8 s late in the track. | The relay was cut off in mid-drain. It dropped its copies after 3 s, since it had heard of no revocation. The originals went to a store, dated by the last packet that had come. | A copy waits for [proof of the seats](../proof-of-seats.md). If the relay has heard from nobody since a drain stopped, the copy also waits for the next round trip. |
| 905 | 0.2 s were only in the quarantine. | A relay that had lost the room released a backlog to the air, 0.5 s before a move to backstage. The cutoff did not name that relay, and the packets were dated by their arrival. | Such a relay keeps a copy of a late packet that it releases, as it does of one that it forwards at once. |
| 1402 | Seven pictures did not decode. | A relay began to keep a stalled connection's video only after 3 s of silence. By then the keyframe, 6.7 s before the stall, had passed the 8 s for which it is held. | It begins after 0.5 s. |
| 26 of `tunnels.yaml` | A talk spurt of 180 ms lay 4.2 s late. | The first sender report came within 250 ms of the spurt's end, so the relay took the spurt to go on. It looked at no later report. | The next report serves. |
| 1409 | 0.4 s were only in the quarantine. | A relay was paused just as a backlog had drained. It took its own pause for the link's silence, and logged the backlog with bounds that were 1.4 s late, 0.1 s before the report came. | If it has heard from nobody since the drain, packets within 1 s of their interval's end wait. |
| 1410 | 3.6 s were lost. | The backlog drained until 0.6 s after the room's end, and the lab killed the cell before a report had dated it. Our own first fix had made that a loss: such packets used to reach the quarantine after 1 s. | A copy goes to the quarantine after 1 s, and the packet waits on for its track. |
| 1701 of `tunnels.yaml` | Three frames were only in the quarantine. | A mute came while a backlog of 300 ms arrived, so only its last 60 ms waited. That is too little to show a backlog by its pace, and the report dated only the very last packet. | A packet that has proved as late as its own bounds say dates the one before it. |

**Tried, and not kept.** Every backlog that is left in mid-drain could wait for a round trip, and not only a slow one. That deletes a condition, but a speaker who is kicked or hangs up never answers, so three tests found their speech still in memory.

## What is left

Waiting had a price, since the queue was only in memory. A relay that was killed 0.6 s after a backlog began to arrive lost it (seed 1303). In seed 1306, 1.8 s that nothing had dated were still waiting when their relay was killed 7 s later.
So a backlog that was still draining when its room ended was logged as it came, which dated its first packets late. [Interim records](waiting-packets-died-with-their-relay.md) have replaced both that and the copy for the quarantine.

A relay also had [no keyframe for a stall](late-video-lacked-its-keyframe.md) that began over 7.5 s after one.

**Tests.** `TestABacklogThatItsSpeakerLeavesAsItsRoomEndsIsInItsTrackWithinASecond`, `TestStalledVideoThatAMuteOvertookIsLoggedTogetherWithItsKeyframeThoughTheMixerIsNew`, `TestABacklogThatACutInterruptsIsLoggedAgainAtItsOwnTime` and `TestABacklogThatAFormerRelayReleasesJustBeforeARevocationIsLoggedWithItsDates`.

**Role.** Relay.
