# An opening's key was `key_reused` at once after a long show's end

**Found by** an independent test of the core.

**How it showed.** A second after the end of a show of 62 s, its repeated opening was told to use a new key. The manual promises the answer for a minute.

**Cause.** The minute was counted from the opening.

**Fix.** It is counted from the end. The answer is made from the room's record, so at first it still went when the room was retired, after 30 s.
The retirement now leaves the opening's terms under the room's key for refusals, which is forgotten a minute after the end. Keeping every ended room for a minute would have doubled those that each mirror and sweep holds, and delayed a cell's removal.

**Cost.** One more key for each ended room, for 30 s.

**Test.** `TestAnEndedRoomsKeyIsSpentThoughNobodyRetiresIt`, whose show now lasts two minutes, and `TestAnOpeningsAnswerLastsForAMinuteAfterTheEnd`.

**Role.** Control.
