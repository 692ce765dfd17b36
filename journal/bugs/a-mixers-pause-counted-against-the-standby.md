# A mixer's own pause counted against the standby

**Found by** a tester of the clients.

**How it showed.** Speakers sent to a standby that had been the primary. After a pause of the mixers of 2.5 s, 3 rooms of 20 lacked up to 0.9 s.

**Cause.** Such a standby, or one that nobody had used, was waited for only until the part was late. It was late already, by the mixer's own pause, and was cut before the trunk had been read.

**Fix.** The wait for a standby is counted in rounds, like a relay's silence, from when it was last up to date. The tester's drill then lost nothing in 40 rooms.

**Cost.** A feed that is late for another reason waits once more for a standby that is slow: 1.1 s if that was primary, and 0.3 s if nobody uses it.

**Test.** `TestAPauseOfOurOwnIsNotCountedAgainstTheStandby` in `internal/mixer`.

**Role.** Mixer.
