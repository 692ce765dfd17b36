# A feed that caught up waited for a dead relay at a long silence

**Found by** a tester of the feed's waits.

**How it showed.** Both relays offered a room's archive, and one died during the replay. The feed stopped at the next time of over 8 s in which nobody had sent, until that relay was back or removed.

**Cause.** A relay that has offered an archive [is waited for](an-archive-died-with-its-relay.md#the-wait) when no other has the next part. The live one said only that it had nothing, which may also mean that it has lost it.

**Fix.** It now says whether that time is silence. It knows so if [its coverage](a-standby-in-use-was-not-waited-for.md) has no gap there, and it has dropped nothing of that time from its memory. The feed then skips it.
The wait stays where the dead relay may have the only copy: the live one was paused, cut off from it or without a post, has restarted, or has that time only on its disk, which may have missed some.

The mixer also used to note a standby's offer only if the primary's fell short at that moment. So it skipped a later gap of the primary's that a dead standby had offered to fill. It now notes every offer.

**Cost.** A kind of message on trunks, in format 5.

**Test.** `TestAFeedThatCatchesUpPassesASilenceWithoutADeadRelay` in the mixer, whose live relay now says so, and `TestAFeedThatCatchesUpWaitsForADeadStandbyAtAGapOfThePrimary`. `TestARelayCallsAGapSilenceOnlyIfTheOtherHasNothingEither` and `TestARelayKnowsThatNobodySendsAfterAnEnd` in the relay.

**Role.** Mixer.
