# Feeds that are far behind wait a minute for a dead relay (open)

**Found by** an independent run in which a starved standby was marked down 8 s before its primary died.

**Cause.** A feed that is over 7 s behind gives a silent relay a minute if only that relay has offered to replay the part's time, or if no other had the room then.

**Attempts.**

| change | result |
|---|---|
| Wait 4 s if the dead relay's partner is now the primary and has speakers | It ends the wait, and the speech would reach the tracks when the relay returns. But the feed then has a hole for good, which `TestAFeedThatCatchesUpWaitsForADeadStandbyAtAGapOfThePrimary` and `TestAFeedThatIsFarBehindWaitsForRelaysThatMayHaveTheOnlyArchive` forbid. |
| The same, only if the dead relay has offered nothing | Those tests pass. But a standby that is appointed again stays the same source, so by our reading this changes nothing in the run that showed the wait. |

We kept neither. Numbers are contiguous and saved parts never change, so a feed can either wait for its only copy or do without it.

**Test.** `TestAFeedThatIsFarBehindGoesOnWithTheStandbyOfADeadRelay`, expected to fail.
