# A mixer whose room clock was ahead leaves speech out

**Found by** the simulation: seed 704965 of the overloads, and one in 9,000 seeds.

**How it shows.** A mixer's reading of the room clock was 10.5 s ahead when it began a feed, and was put right 2.6 s later. The feed then stood still for 8 s, and lacks that time. A speaker who had been unmuted meanwhile was missing for longer.

**Cause.** The feed's first part was dated in the future. A room jumps back only if its next part is over 7 s ahead, and otherwise waits for it. The speaker's longer absence is probably because the unmute was dated by the same reading.

**Not fixed.** No fix has been tried. One that dates seat changes anew must not let in anything from before an unmute.

**Test.** `TestAFeedThatBeginsOnAClockThatIsAheadLosesNothing` in `internal/mixer`, which is expected to fail.
