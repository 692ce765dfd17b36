# An undrawn canvas passed for a broken frame

**How it showed.** On a busy machine, the simulcast tests failed in 2 runs of 16 with one broken frame at the listener.

**Wrong guesses.** The relay had just begun to send parameter sets ahead of a slot's first keyframe, and to pass an encoder's opening keyframe. Both were suspected.

**Cause.** The test's probe. The frame was always the first, and in 2 of 50 further joins its pixels were all transparent. A decoded frame is opaque, so `drawImage` had drawn nothing
at the first callback after the video track was added to the stream.

**Fix.** The probe ignores a canvas on which nothing has ever been drawn. A black or garbled frame, also the first, still counts.

**Role.** Clients.
