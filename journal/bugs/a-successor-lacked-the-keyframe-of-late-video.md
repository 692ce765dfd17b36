# A successor saved late video without its keyframe

**How it showed.** In `scenarios/extra/takeovers.yaml`, speakers change relay every few seconds while mixers die. `kept` broke twice in one run, for 8 frames each that were in the track and did not decode. A like scenario broke it once.
In the two that we read, they were the last frames before a move to the other relay, and were repaired just after the room had changed mixer.

**Cause.** A replay had all that was unsaved, but keyframes only for what the next part needs. Late frames from before the last keyframe, or in a stream that the speaker had left, came without theirs.
The replay from disk had the same gap, for unsaved blocks over 8 s older than the head. We found that by reading.

**Fix.** A mixer's replay decodes from the oldest unsaved video, or from the last whole frame if that was under 700 ms before the replay's start, and so may await a repair. From disk it has the 8 s before a source's first unsaved block.
The same run then passed, once, with 289,509 frames checked.

**Cost.** A replay has one more GOP if a keyframe lies just before the head's end. The relays used 0.47 cores before and 0.49 after, in one run each, with [each packet's slack](a-relay-missed-a-return.md) added too. A takeover of thousands of rooms was not measured.

**Test.** `TestAReplayHasTheKeyframeOfVideoThatIsUnsavedThoughTheNextPartNeedsOnlyALaterOne` and `TestAReplayHasWhatIsUnsavedHoweverOldAndOnlyContextThatIsNeeded`.

**Role.** Relay.
