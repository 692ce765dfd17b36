# Are the tests as strict as before the ladder, the holes and the tail?

**The rule.** A test that is changed stays as strict, and someone who did not write the change checks that.

Every change since bb0b5e4 to an existing test, checker or drill was read in this way. No scenario file was changed. Most changes follow a new signature,
count 30 frames where there were 15, or turn an expected failure into a plain one with the same limit or a lower one. These did more.

## Weaker, and restored

| test | had become | now |
|---|---|---|
| `TestRandomTargetsStopsAndMutesBreakNoFrameAndStayCalm` | It waited a second after a listener's move, so no change of layer or mute met that move. | The wait is gone. Its ten seeds pass without it. |
| The relay's `shown` | It excused a gap before any mute, on clean links too. | Only on an uplink that loses packets, and the next frame must be a keyframe. |
| `TestAFullUplinkOnALongPathIsMixedNearItsCapture` | It was given a history with losses. Its old input, 580 ms up and 380 down with none, had a hard limit of 350 ms, which was gone. | That input has a test of its own. It is still mixed 333 ms late, under [a limit](../docs/limits.md#a-slow-video-encoder-behind-a-long-uplink-is-mixed-over-300-ms-late). |
| `TestAMixerHoldsBackTheRoomsThatOverfillItsLink` | It checked that a room at its price is not rationed, and no longer that it is not capped. | Both. |
| The mixer's `expectMotion` | It allowed a freeze of 500 ms, where it had been 467. | 467. |
| The audit | It could no longer judge a real room from before the ladder. | It judges both kinds. |

## Changed, and accepted

**The lab's `kept`.** The promise is that a frame which a listener got whole is in the feed or in its track. The lab also asked that it decode there, which was the same thing while relays forwarded only unbroken chains.
Past [a hole](holes.md) that is never filled, nothing can decode, so the old check was wrong. The new one excuses the decoding only if the frames are intact in the track, back to one that no listener had whole and the feed lacks.
A listener who played a frame had all back to its keyframe, so for every frame that anybody played the verdict is the old one.
One case is no longer caught: the relay had the missing frame, every listener lost it for good, and the track dropped it. The promise owes no such frame, and the lab's record does not show what reached a relay.

**The audit's tiles** are judged by the part, and were by the frame for their first hour. A tile appears with the part in which its speaker is unmuted, up to 0.5 s before their picture.
A tile in a part that lies wholly off air still fails, and sound and pictures are still judged by the frame.

**The audit's rounds** accept a seat that timed out only for a guest who never sends, and a minute after their join. Its upgrade has the old build's rules for mutes until the restart. Each has a planting that must fail.

**`TestHalfOfAFullMixersCamerasTurnDear`** has cameras that are four times as dear, since on fast cores the mixer could afford the old ones. Its assertions are the same.

**The stores' rig** now lets the seats forget only what the feed has passed, as control does. It had let them forget up to the present, which no earlier test met.

**`TestAFilledNodeShowsItsSpeedWhateverItsBenchmark`**, which is new, expects a benchmark to stand if it is up to 12% above the reading. That follows a change of the rule, and is a looser rule.

**The stock client** limits its retransmissions of video to one in an RTT only once a report has shown that RTT, as Chromium was seen to do. So its figures from before and after that cannot be compared.

## A new test that depended on the machine

The watch page's two minutes on narrow links peaked at 3.5 to 3.8 s behind, against a limit of 4, in five runs that all passed. A slower encoder, or one hiccup of the host, would have used that up.
The test now always judges the rendition, seeks and the time played. It judges stalls, and the delay outside the 15 s after the fall, unless the machine kept a timer waiting for 100 ms.
`scripts/bench viewers` judges all of it with no excuse, as the test first did.

## What the seeds do not show

With 100 seeds in place of ten, the first test above fails once: a frame is cut short, and a keyframe follows. With the move placed just after the wait, one of the ten did the same.
Since video leaves before its frame is whole, a layer that stops can leave a slot within a frame. The listener loses that one frame. [holes.md](holes.md) has it too.
