# No alert pages for rooms that no mixer takes

**Found by** an independent test of the operator's tools.

**How it showed.** The only mixer with the real engine died. Every real feed stopped, and no paging alert was even pending after 150 s. The status was critical.

**Cause.** Such rooms stay on the dead mixer. The alert on held feeds counts only those of living mixers, and the one on roles is content with any mixer.

**Not fixed, and not yet tried.** Have control export the rooms whose mixer is down.

**Test.** `TestRoomsThatNoMixerTakesPage`, which is expected to fail.

**Role.** Operation.
