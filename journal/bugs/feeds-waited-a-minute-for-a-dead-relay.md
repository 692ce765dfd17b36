# Feeds that are far behind waited a minute for a dead relay

**Found by** an independent run in which a starved standby was marked down 8 s before its primary died.

**Cause.** A feed that is over 7 s behind gives a silent relay a minute if only that relay has offered to replay the part's time, or if no other had the room then.

**Attempts.**

| change | result |
|---|---|
| Wait 4 s if the dead relay's partner is now the primary and has speakers | It ends the wait, and the speech would reach the tracks when the relay returns. But the feed then has a hole for good, which `TestAFeedThatCatchesUpWaitsForADeadStandbyAtAGapOfThePrimary` and `TestAFeedThatIsFarBehindWaitsForRelaysThatMayHaveTheOnlyArchive` forbid. |
| The same, only if the dead relay has offered nothing | Those tests pass. But a standby that is appointed again stays the same source, so by our reading this changes nothing in the run that showed the wait. |

We kept neither. Numbers are contiguous and saved parts never change, so a feed can either wait for its only copy or do without it.

**Fix.** The wait now depends on what it could gain. The dead relay has nothing from after its replacement, so the time from the part to then is all that is at stake.
If that is under 30 s, the room has another primary, and a relay that had the room at the part's time has delivered, the feed waits 4 s. A minute's freeze is worse than a gap of under half that.
The two tests above have a minute at stake, and pass unchanged. A feed still waits its minute for 30 s or more, or when both of the part's relays are away.

**Cost.** Up to 30 s that only the dead relay has are then missing from the mix, even if it is back within the minute. It hands them in to the speakers' tracks.

**Test.** `TestAFeedThatIsFarBehindGoesOnWithTheStandbyOfADeadRelay`.

**Role.** Mixer.
