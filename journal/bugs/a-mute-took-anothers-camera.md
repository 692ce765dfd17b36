# A mute took another speaker's camera out of the feed

**Found by** a tester of the feed.

**How it showed.** In a real room, three guests muted in turn, and an honest 1080p camera was missing for up to 3.5 s at a stretch. After a refused backlog it was frozen for 13.5 s. The log said `over a limit`.

**Cause.** A refused part starts a new codec, which decodes every camera again from its keyframe. That work was charged to the cameras' speakers, and parts that were cut again earned them nothing.

**Fix.** A picture that an earlier encoder has charged for is free once more. A replay for a codec that crashed, or for a tile that left and came back, is still charged. Also, most exits no longer refuse a part at all.

**Cost.** After a refusal a room may use more than its share of decoding, for the frames since each camera's last keyframe. Not measured.

**Test.** `TestARefusedBacklogKeepsTheOtherCamerasOfARealRoom` in the mixer; `TestMutesLeaveAnothers1080pCameraInTheFeed` and `TestAMuteLeavesAnothersCameraWithRareKeyframesInTheFeed` in e2e.

**Role.** Mixer.
