# A second takeover adopted refused parts, and dropped the backlog behind them

**Found by** a tester of the feed.

**How it showed.** In an outage of the stores a guest was muted as the room changed mixers. When the second mixer was killed 16 s later, the recording lost 17.5 s of the host, although all its copies were there.

**Cause.** Of two copies with one number, a successor takes that of the later epoch and turn. A mixer copied the parts that it had adopted under its own epoch, but with the turn of the mixer before. The mute refused the last of those,
and it composed them again under its own turn, which was lower. So the refused parts looked newer, and nothing followed them.

**Fix.** A copy has the epoch and the turn of the mixer that composed the part, whoever copies it.

**Cost.** None.

**Test.** `TestASecondSuccessorAdoptsWhatTheFirstComposedAgain` in the publisher.

**Role.** Mixer.
