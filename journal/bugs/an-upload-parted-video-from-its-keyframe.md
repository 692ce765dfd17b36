# An upload's limit parted late video from its keyframe

**Found by** an independent test of the fixes to mixers and stores.

**How it showed.** Four encoders sent 2.5 Mbit/s with a keyframe every 10 s, and the room ended 7 s after one. In 2 of 5 runs, a track had the last second's pictures and no keyframe for them.

**Cause.** A relay hands in at most 4 MB at a time, and sent saved video only where the same upload had unsaved frames that need it.

**Fix.** An upload that is cut short has each layer's frames back to its last keyframe. The next keeps its saved frames though it has no keyframe.

**Cost.** Each cut can add to a track up to one group of pictures that the feed has too.

**Test.** `TestLateVideoBringsItsKeyframeThoughThatTakesSeveralUploads`.

**Role.** Relay.
