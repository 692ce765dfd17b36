# A frame that was repaired after the next keyframe did not decode in its track

**How it showed.** One of three runs of `main.yaml` (seed 41402) broke `kept` once, in its ramp: three frames of one speaker, just before a keyframe.
That report was cut short. With 600 rooms of two or three, each with a guest on 15% loss in runs of four, and no fault, the same clause broke three times in 57 s.
Each time the track held the frames intact, the frame before them was in the feed only, and a keyframe followed them.

**The cause.** A mixer keeps the packets since a keyframe, so that a frame which it leaves out can be saved with all that it needs. It let go of them once the next keyframe was mixed and committed,
although numbers were missing between the two. When those came, they were saved alone. Since relays [forward past a hole](../holes.md), a listener gets such frames too, so `kept` now counts them.

**A wrong guess.** We first suspected the checker's new rule for frames behind a packet that nobody got. Its sets of frames showed that no packet was missing.

**The fix.** The packets before a gap are kept for 5 s after the packet that follows it. A frame that comes later than that is still saved, without its context.
The same seed then broke nothing, and nor did seed 52. The mixers took 613 MB, against 603.

**The test.** `TestAFrameThatIsRepairedAfterTheNextKeyframeIsSavedWithItsContext`. `TestAPacketThatComesAgainAfterItWasForgottenIsNotSaved` has such a gap too. It now lets the 5 s pass, and wants what it did.

**Role.** Mixer.
