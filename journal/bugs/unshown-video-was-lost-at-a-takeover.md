# Video that was not shown was lost at a takeover

**Found by** an independent test of the media path: guests with no tile lost 2 or 3 pictures from their tracks at each death of the mixer.

**Cause.** A part's offsets were fixed when it was composed, and passed every frame with a receipt. Only its encoder learns what is really shown. The next part made up for that, unless another mixer cut it.

**Fix.** A part's offsets are fixed after it is encoded. If the encoder left out video or audio, for any reason, they pass nothing that only a receipt has settled, and the head does not call that kind of media settled.
Withholding receipts from speakers with no tile would have missed a codec's crash, and video over its share.

**Cost.** In such a room the offsets are one part older, so relays keep more, and are nearer to writing their logs to disk. A successor may save some pictures that were also shown.

**Test.** `TestVideoThatIsNotShownIsSavedAcrossATakeover`.

**Role.** Mixer.
