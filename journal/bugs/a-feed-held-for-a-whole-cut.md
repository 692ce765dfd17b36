# A feed held for a whole cut, although another mixer heard its relay

**Found by** a tester of [the wait for relays](a-mixer-with-no-relay-records-silence.md).

**How it showed.** A room's primary was cut off from its mixer and its standby. The feed stood still for as long as that lasted, 38 s at most, beside an idle mixer that heard the primary. Nothing was lost, and no node logged a word.

**Cause.** Control held one missing relay against no mixer, since the standby covers for it. Here the standby could not.

**Fix.** A mixer's heartbeat names a live primary that has been silent for 1.5 s, if a feed holds for it. If another mixer hears that relay, the first is degraded, and its rooms move.
No room is evened out onto a mixer that does not hear its primary: at first they went back every few seconds, and held again.

**Cost.** A field in the heartbeat, in format 4. All of that mixer's rooms move, and not only those that hold. The feed holds for about 3 s, and so does that of a room which is given to the same mixer later in the cut.

**Test.** `TestAFeedIsStalledOnlyByAPrimaryThatNoStandbyCoversFor` in the mixer, `TestAMixerIsDegradedForOneRelayOnlyIfAFeedHoldsForItAndAnotherMixerHearsIt` in health,
and `TestRoomsLeaveAMixerThatWaitsForTheirRelayUntilItHearsThat` in placement.

**Role.** Control.
