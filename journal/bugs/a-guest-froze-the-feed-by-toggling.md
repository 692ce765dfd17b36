# A guest froze the feed by muting and unmuting themselves

**Found by** a tester of security and a tester of the feed.

**How it showed.** A guest muted and unmuted 31 times, 120 ms apart, at three nodes in turn. The feed of a real room stood still for 3.8 s.

**Cause.** Every exit makes the mixer compose its latest parts again. The only limit was each node's own, after a burst of 30.

**Fix.** A room's guests share one token bucket in the ledger for their own exits: a burst of three, and then one a second. No exit is
refused. A guest whose exit found the bucket empty gets `rate_limited` for their own `unmute` or `join` until it has made up for that. The
host's changes are not limited: they can only hold their own feed. The simulation's clients now ask again after `rate_limited`, as the real
ones do.

**Cost.** If eight guests mute themselves in the same moment, the last waits 5 s to unmute. `mic_off` and `mic_on` are free.

**Test.** `TestAGuestCannotFreezeTheFeedByMutingThemselves` in e2e, and `TestGuestsCannotMakeRevocationsFasterThanOneASecond`.

**Role.** Control.
