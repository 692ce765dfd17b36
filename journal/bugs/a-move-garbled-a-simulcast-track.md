# Each change of relay put undecodable pictures in a simulcast speaker's track

**Found by** an independent test of the core.

**How it showed.** Around most moves a track had 0.6 s of a small layer's pictures with no keyframe. In a whole track they were spliced into the best layer. No picture was lost.

**Cause.** A relay tells the other of a stream's layers in runs that name no source, and the other gave its copy that source, 0, until the next packet. After a move none follows.
No offset passes source 0, so the copy was handed in as unsaved, from wherever it began. And a download passed over a layer only from its keyframe.

**Fix.** Such runs leave the source alone. A download leaves out a picture that is no keyframe if another layer has already shown its time, which also mends the whole tracks that are stored.

**Wrong guess.** By reading, it was the 0.7 s that a log keeps ahead of a keyframe. A log of the uploads showed their source.

**Cost.** None. Fewer addenda are written.

**Test.** `TestACopyOfSimulcastKeepsItsSourceWhenItsLayersAreReported` in internal/relay, `TestALayerWithNoKeyframeIsNotSplicedIntoAnotherThatHasItsPictures` in internal/recording/track.

**Role.** Relay.
