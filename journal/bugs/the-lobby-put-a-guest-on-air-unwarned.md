# The lobby said that a guest would not be seen, and put them on air

**Found by** an independent test of the pages, as a new user.

**How it showed.** A backstage guest reloaded, and the host brought them on stage meanwhile. The lobby still said "You start backstage", and "Take a seat" put them in the feed. So it was with a rehearsal that went live.

**Cause.** The lobby read the room once. The press read it again and changed the words, but went on.

**Fix.** The lobby reads the room every 2 s. A press goes on only if the person will not be seen, or has had the words that say otherwise for a second.
Signaling would be prompter, but would give a token that may be seated elsewhere a second stream. A move between the last read and the join is no different from one just after the join, so the service needs no condition on a join.

**Cost.** One read every 2 s for each open lobby.

**Test.** `TestNobodyWhoWasToldThatTheyWillNotBeSeenIsPutOnAir`.

**Role.** Clients.
