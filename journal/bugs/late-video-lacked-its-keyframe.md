# Late video that only a store got lacked its keyframe

**The rule in force.** A relay asks an on-air camera for a keyframe 1.55 s before its history would let the last one go. That is after 6.45 s, or 12.45 s for an encoder.

**Found by** reading, after [a like loss](backlogs-left-before-their-dates.md) in `stalls.yaml`. In virtual time, a link stalled 12 s after its only keyframe, and its relay lost the room meanwhile. The store then got the stalled pictures without the frames that lead to them.

**Cause.** A relay keeps video back to a keyframe for 8 s, and a browser sends keyframes only on request. A mixer asks after 5 s, but only for a real camera that it decodes. The relay itself asked only once commits were overdue, which a stall does not make them.

| weighed | why not |
|---|---|
| Keep all video since the last keyframe | A browser's may be an hour old. |
| Have the mixer save its 30 s of context whenever a stream stops | A stream also stops at each move between relays, so a failover would save seconds of every camera in the midst of its load. |
| **Ask before the last keyframe ages** | Chosen. It replaces the request at an overdue commit, so a mixer's successor no longer waits for that keyframe either. |

**Cost.** A camera that sends no keyframes unasked, and that no mixer decodes, now sends one every 6.5 s. The lab's cameras, and those that a mixer shows, send no more than before.

**What is left.** A sender that ignores requests must send keyframes by itself.

**Tests.** `TestAFormerRelayHandsInStalledVideoWithItsKeyframe`, with stalls from 2 to 40 s into a show, and `TestTheLogGetsAKeyframeFromASenderThatMakesNoneUnasked`.

**Role.** Relay.
