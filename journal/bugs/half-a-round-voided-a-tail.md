# A death between two writes voided a relay's whole tail

**The rule in force.** A tail whose last round has its audio and not its video is whole up to the round before. That round's audio names no source, so it moves no watermark, and is handed in.

**Found by** `TestWhatIsMixedFromARestartedRelaysLogIsNotInTheTracksToo`, in 1 of 14 runs on busy cores and a busy disk. All of an outage was in the feed, and in the speaker's track too. Nothing was lost.

**Cause.** A relay writes each round of its tail as two batches, audio first. The next process took any difference in their numbers for a loss of power, after which the other relay may have video that this one lacks. So it gave no watermark for the whole log, the mixer's offset stood still, and the relay handed everything in again.
A kill between the two writes leaves that difference too, and a write that waits for a busy disk makes that likely.

The failing run's disk was not kept. With 17 ms between the two writes, the test failed in the same way in 4 of 4 runs, and with the fix in none of 4.

**Weighed.** Dropping the half round is within the 20 ms that a death may lose, but would throw away audio that the disk has.

**Test.** `TestADeathBetweenARoundsTwoWritesCostsTheTailOnlyThatRoundsWatermark`.

**Role.** Relay.
