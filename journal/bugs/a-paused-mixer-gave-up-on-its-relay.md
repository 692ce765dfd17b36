# A mixer that woke from a pause cut parts before their packets had come

**Found by** the audit, as a lead.

**How it showed.** With all mixers paused for 3 s, one room in about 90 lost 1.7 s of its sound, which the relay still held. We reproduced the suspected cause in a unit test, and not the run.

**Cause.** A room waits 2 s for its relay. If it was waiting when the pause began, the pause used that up, and all its overdue parts were then cut at once.

**Fix.** The wait is counted in the mixer's rounds, as a relay's silence already was.

**Cost.** None that we know of.

**Test.** `TestAPauseOfOurOwnIsNotCountedAgainstTheRelays` in the mixer.

**Role.** Mixer.
