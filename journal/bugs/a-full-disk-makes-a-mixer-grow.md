# A mixer grows for as long as a full disk holds its feeds

**Found by** an independent test at the limits.

**How it showed.** While the stores refused media and the mixer could not spool, it took 27 to 35 MB more for each standard room every minute. No speech was lost.

**Cause.** A room stops cutting when its window of parts is full, but stays subscribed to live packets, and only a cut lets go of them.

**Not fixed, and not yet tried.** Close a held room's subscriptions, since the relays' logs have its packets.

**Test.** `TestARoomWhoseFeedIsHeldStopsGrowing`, which is expected to fail.

**Role.** Mixer.
