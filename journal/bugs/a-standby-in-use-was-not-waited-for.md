# A standby's speakers were left out while it was cut off

**Found by** a tester of [the wait for relays](a-mixer-with-no-relay-records-silence.md).

**How it showed.** A room's speakers sent to its standby, which was then cut off from the mixer and the primary for 6 s. Control heard it throughout, and the recording lacked 5.7 s of everybody.

**Cause.** Only a standby [vouched](a-standby-vouched-for-what-it-lacked.md) for the other relay's speakers, and only in one subscription, once its replay was over. It forgot a gap when all the speakers had come to it.

**Fix.** Each relay keeps a room's *coverage* (`coverage.go`): the times that its link has brought, or in which all who were on air sent to it. A mixer that asks for both relays' speakers is told no more than that,
by the primary too, in a replay from long ago too, and after the room's end. A change of posts clears it, and a new primary gives its speakers 2 s to come.

- The mixer asks the primary as soon as the standby is silent and someone on air is missing, since they may have moved in the cut.
- It names such a standby in its heartbeat, as it does a primary. If another mixer hears it, the rooms move. If none does, it loses the rooms in which nobody sends to it.
- A primary that has no listeners keeps a copy of what the standby gets, so it always has a link.

**Cost.** The feed holds for as long as a standby that is in use is cut off from the mixer and the primary. A speaker who sends nothing may be at the standby for all that the primary knows.
So such a room holds until a standby that has died is dismissed, about 0.9 s, and for about 2 s if it is only cut off. A standby whose speakers took over 1 s to leave a dead primary waits for its promotion.

**Test.** `TestAStandbyInUseThatIsCutOffFromTheMixerAndThePrimaryLeavesNoGap` in e2e, `coverage_test.go` in the relay, `TestAFeedWaitsForAStandbyThatIsInUse` in the mixer,
and `TestAStandbyForWhichFeedsHoldLosesTheRoomsThatDoNotSendToIt` in placement.

**Tests that changed.** The mixer's test has a primary that says how far it has the standby's speakers, as a real one now does.
`TestAStandbyVouchesOnlyForWhatItHasOfThePrimary` demanded that a standby forget a gap of 8 s once the speakers had moved, and now demands that it does not.

**Role.** Mixer.
