# A kick was refused while control did not hear the room's relays

**Found by** ourselves, as [the price of an earlier fix](an-exit-erased-the-backlog.md). An independent test of recorded histories showed it as a broken promise.

**How it showed.** With all that the relays sent to control dropped, a host asked for a kick for 8 s, got `unavailable` each time, and the guest stayed in the feed. Nobody could mute themselves or leave either.

**Cause.** Two refusals, each of which kept speech at the price of the kick.
One wanted a position that the relays had reported within 2 s. The other wanted a way to tell the mixer, whose refused parts once took the other speakers with them. Since the relays have a packet log, those parts are composed again, and that reason had gone.

**Fix.** Both refusals are deleted. Without a fresh position, a revocation is dated by the control node's room clock, as an end already was.
We had rejected that for resting the absence on a clock. It need not: the acknowledgement waits until each of the room's relays confirms that it takes no more of the speaker's packets, so none from after it exists, whatever the position says.
Only a relay that has lost the room or is dead confirms nothing. The cutoff is marked as estimated, and for such a relay the wait is longer by the 2 s that two room clocks can be apart.

| option | why not |
|---|---|
| Take the old position | It erases the speaker from all of the feed that is not yet committed. |
| Ask the relays for their clocks | They are what cannot be reached. |
| Send the seats to the relays through the mixer | That would let more kicks be acknowledged, and take none off the feed sooner. Not built. |

**Cost.** One optional field. The answer is still `unavailable` until the relays have heard, and they forward the guest to other speakers until then, whose clients discard it.
If a cut-off relay's clock has drifted, the feed keeps or lacks that much around the request. Nothing changes while the relays are heard, so speed was not measured.

**Test.** `TestAKickBindsTheFeedWhileControlDoesNotHearTheRelay` in e2e. `TestAnyoneCanBeTakenOffTheAirInACutOfAnyLength` and `TestAnEstimatedCutoffIsOutwaitedByAnyErrorOfTheClocks` in control.

**Tests that changed.** Five tests in `internal/control/revocations_test.go` demanded the refusal. In the same cuts they now demand the revocation, with a position at most 1 s before the request and not after it.

**Role.** Control.
