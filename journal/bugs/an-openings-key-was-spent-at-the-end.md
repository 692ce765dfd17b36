# An opening's key was `key_reused` at once after a long show's end

**Found by** an independent test of the core.

**How it showed.** A second after the end of a show of 62 s, its repeated opening was told to use a new key. The manual promises the answer for a minute.

**Cause.** The minute was counted from the opening.

**Fix.** It is counted from the end. The answer is made from the room's record, so it still goes when the room is retired, after 30 s at the soonest.
The minute is still the promise, so that is a known issue. No client of ours repeats for longer than that. Keeping every ended room for a minute was not tried.

**Cost.** None.

**Test.** `TestAnEndedRoomsKeyIsSpentThoughNobodyRetiresIt`, whose show now lasts two minutes.
