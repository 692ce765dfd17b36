# No alert pages for rooms that no mixer takes

**Found by** an independent test of the operator's tools.

**How it showed.** The only mixer with the real engine died. Every real feed stopped, and no paging alert was even pending after 150 s. The status was critical.

**Cause.** Such rooms stay on the dead mixer. The alert on held feeds counts only those of living mixers, and the one on roles is content with any mixer.

**Fix.** Control exports `kiteline_control_unserved_rooms`, which counts the rooms whose mixer is down, and those whose relays all are. An alert pages after 30 s. The status uses the same count, since it reads the feeds of only 20 rooms.

**Tests.** `TestRoomsThatNoMixerTakesPage` in e2e, and `TestRoomsOnADeadNodeAreCounted` in internal/control.

**Role.** Operation.
