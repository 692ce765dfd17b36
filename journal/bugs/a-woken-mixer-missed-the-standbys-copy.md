# A mixer that woke after a failover missed the standby's copy

**Found by** a tester of the fixes to the mixer.

**How it showed.** The mixers were paused for 5 s, and the primary was killed halfway. In 8 rooms of 24 the recording lacked everybody from the pause to the kill, although the standby had that time.

**Cause.** A mixer asked for the standby's copy when it found the primary silent. One that woke heard of the failover first, and kept the subscription that it had, which brings no copy.

**Fix.** If a primary loses its post while it owes over 0.6 s, the room's relays are asked for a replay. The tester's drill then lost nothing in 48 rooms.

**Cost.** One more replay for such a room.

**Test.** `TestAMixerThatWakesAfterAFailoverFetchesTheStandbysCopy` in `internal/mixer`.

**Role.** Mixer.
