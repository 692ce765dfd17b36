# An image lay on its side

**Found by** an independent test of the edges.

**How it showed.** A PNG or WebP with the EXIF orientation 6 was saved unturned.

**Cause.** Package imaging reads the orientation only from a JPEG's first APP1 segment.

**Fix.** The upload finds the EXIF of all three formats itself.

**Cost.** None.

**Test.** `TestEveryFormatIsTurnedAsItsEXIFSays` in internal/media/layout/art.

**Role.** Mixer.
