# A GIF lost its canvas, and an image without pixels divided by zero

**Found by** an independent test of the pictures.

**How it showed.** A GIF was saved at the size of its first frame. A logo or an avatar that a layout gave no pixels logged a recovered division by zero.

**Cause.** Go decodes a GIF's first frame alone, with its own bounds. A plan asked for every image, whatever its size.

**Fix.** The frame is put in its place on a transparent canvas. A plan asks for no empty image. GIFs that are already saved stay as they are.

**Cost.** Two more copies of such a GIF at its upload.

**Test.** `go test ./internal/media/layout/... -run 'GIFKeepsItsCanvas|GetsNoPixels'`.

**Role.** Mixer.
