# A failover from live relays left a gap

**Found by** a tester of the feed.

**How it showed.** Both of a room's relays were cut off from control, and the room failed over to a third. The mixer heard all three, and the recording lacked 1.7 s of a guest's video.

**Cause.** The new relay counted every seat as unmuted when it learned of the room. The guest connected 45 ms later, so their keyframe might have been captured under a mute, and was dropped.
And a mixer closed its subscription when a relay lost its post, though speakers send to that relay until they have connected anew. A successor that was only a few seconds behind did not ask it at all.

**Fix.** A relay that inherits a room goes by the time at which the seats say that a spell began, plus 2 s for the clocks.
The mixer's subscription stays until the relay lets the room go or falls silent. If a room's primary has ever changed, a new mixer asks each relay that it hears, and gives the replay 600 ms.

**Cost.** Such a takeover sends one more request to each other relay, and waits for the answer.

**Test.** `TestRelaysThatAreCutOffFromControlLeaveNoGapAsTheyFailOver` in e2e. `TestARelayThatLosesItsPostIsTappedUntilItLetsTheRoomGo` and `TestANewMixerWaitsAMomentForTheReplayOfARelayThatHasLostItsAssignment` in the mixer. `TestARelayThatInheritsARoomMutesOnlyThoseWhoHaveJustGoneOnAir` in the relay.

**Role.** Mixer.
