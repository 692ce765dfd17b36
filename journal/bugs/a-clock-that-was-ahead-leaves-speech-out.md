# A mixer whose room clock was ahead left speech out

**Found by** the simulation: seed 704965 of the overloads, and one in 9,000 seeds.

**How it showed.** A mixer's reading of the room clock was 10.5 s ahead when it began a feed, and was put right 2.6 s later. The feed then stood still for 8 s, and lacked that time. A speaker who had been unmuted meanwhile was missing for longer.

**Cause.** The feed's first part was dated in the future. A room jumped back only if its next part was over 7 s ahead, and otherwise waited for it. The unmute was dated by the same reading.

**Fix.** A next part that is over 1 s ahead shows that one of two clocks was wrong, and the cursors say which. If the feed has had media from the future, ours is behind, and the room waits as before.
Otherwise it jumps back, to the first packet that it holds and has not mixed. The half segment before that jump is blank, since to compose it would drop those packets as stale.
The driver works out a room's due time again once that is over 1 s away, where it was 14 s.

A spell now begins no later than 100 ms after its own first packet. A relay passes on nothing from before it has learned of the unmute, so that is as safe as the mixer's own date, and owes nothing to the mixer's clock.

**Cost.** A mixer whose clock is 1 to 7 s behind takes a silent room's feed back too, and its recording is longer by that much silence.

**Test.** `TestAFeedThatBeginsOnAClockThatIsAheadLosesNothing`, `TestAFeedThatWasPostdatedGoesBackForWhatHasWaited`, `TestAnUnmuteThatIsLearnedOnAClockThatIsAheadLosesNothing` and
`TestAMixerWhoseClockIsBehindDoesNotTakeTheFeedBack` in `internal/mixer`. The seed passes.

## While the clock is still ahead

A mixer cuts a part only once its relays have ticked past it, so its own clock cannot make it cut early. One that is over 7 s ahead would make it jump, but only after the relays had
reached the time that it read, which is at least 6 s later. A clock that is over 1 s off steps to the cell's within a second.

**Role.** Mixer.
