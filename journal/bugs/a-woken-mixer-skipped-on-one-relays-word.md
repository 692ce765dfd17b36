# A mixer that woke skipped time on one relay's word

**Found by** a tester of the clients.

**How it showed.** All mixers were paused for 20 s, in which a room got a new standby. Its recording skipped 10 s that the primary had. So it did for 14 s with no new relay, if the speakers sent to the standby.

**Cause.** The feed skipped to the earliest time at which a replay went on, among the relays that had named one. A relay whose subscription had never broken off names none, and was not asked once another had answered.

**Fix.** Before a skip, each relay that has named no time is asked for a replay. A feed that is far behind waits for a standby that knows the room, as it does for the primary.
The tester's two drills now lose nothing.

**Cost.** One more replay for such a room. A slow standby slows a feed that is over 7 s behind, even if nobody uses it.

**Test.** `TestAMixerThatWakesToANewStandbySkipsNothing` in `e2e`. It is a race: without the fix, two of its eight rooms skipped.

**Role.** Mixer.
