# An RTMP encoder whose sound comes in large pieces is only in its track

**Found by** an independent test of the clients.

**How it showed.** With AAC at 8 kHz, or buffers of 250 ms, the feed had none of the sound and none of the pictures. The track had both, and the problem was `late`.

**Cause.** The edge's pacer sees a burst only after 50 ms with no sample of either kind, and the pictures fill that silence. The relay takes the bursts for a link that keeps stalling.

**Not fixed, and not yet tried.** Pace each track by its own bursts.

**Test.** `TestBurstsOfSoundAreEvenedOutThoughPicturesComeSteadily`, which is expected to fail.

**Role.** Edge.
