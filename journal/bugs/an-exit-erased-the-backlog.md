# A kick, a mute or an end erased what was said before it

**Found by** the audit, a tester of the feed, and a second tester of control.

**How it showed.** After two control nodes had been paused for 12 s, recordings stopped 11 to 12 s before their hosts asked for the end. A kick took 10 to 23 s of that
speaker. An end also cut off all that a late feed was behind by, as after a takeover.

**Cause.** An exit had a revision and nothing else, so it refused every part that no seat check had cleared, and those were composed again without the speaker.
Control waited 500 ms after an outage to let the checks go first, but only on a node that had seen its own round fail.

**Fix.** Each exit is stored in the seats with a position: how many parts the room's mixer had composed, and the lower of its two relays' clocks, as their heartbeats had already
told the control node that writes it. Both precede the exit by causality. Parts up to the first are committed as they are. Parts that end 300 ms before the second
keep the speaker, also when they are composed later, or by a successor. The relays' clocks are the ones that date the packets, so no two clocks have to agree; control's
and the mixer's can only lower the position. An exit with no position refuses everything, as before. The wait of 500 ms is gone.

The audit then showed that control, when cut off from all of a room's nodes but not from its clients, has no position to give. Adding the time that has passed on its own clock would rest the absence on a clock.
So it answers `unavailable`. At first it did so only for 40 s, and not at all after a restart in the cut, or when it heard only one of two relays; the exit then erased the whole cut. A tester of the feed showed the last with a standby that died while control was down.
Now a kick, a mute or a leave is refused for as long as the cut lasts, or until the room has other nodes. A room whose nodes are dead must still end, so after 40 s an end is taken, and it alone is dated by control's clock.
If the nodes turn out to be alive, the feed keeps all up to then, give or take the clocks' drift: 0.4 s an hour at 100 ppm. The absence of a kicked or muted speaker still rests on no clock.

That rule asked which nodes were overdue, and a second tester of control broke it twice. A control node that gets no heartbeats finds nobody overdue, and erased 12 s. And a mixer that was heard was taken to be live, though it was
catching up from the relays' archive, which erased 18 s. Now only the position's own age counts. If it is over 2 s, an end is dated by the clock, and any other exit is refused, also a leave by timeout.

**Cost.** The seats hold [the exits](a-guests-toggling-erased-another.md), of about 120 bytes each. An exit waits up to 600 ms on a control node that has not heard one of the room's relays for as long, and is refused while one of them has been unheard for 2 s: an end for 40 s and only if the mixer is missing too, and any other without limit. So while a cell has no live relay, nobody who is on air can be kicked or muted, or leave. Speed was not measured.

**Test.** `TestAControlNodeThatHearsNobodyErasesNothing`, `TestAnEndBesideAnUnheardRelayKeepsTheBacklog`, `TestAKickOrAnEndThatOvertakesABacklogKeepsWhatWasSaid` and `TestEndsThatWaitedInAPausedControlNodeKeepTheOutage` in e2e, `TestAnEndWhileTheFeedIsBehindKeepsWhatWasSaid` in the mixer, `TestARevocationWaitsUntilOneOfTheRoomsNodesIsHeard`, `TestARevocationInALongCutKeepsWhatWasSaid`,
`TestAMuteWaitsOutACutOfAnyLength`, `TestARevocationGetsNoOldPositionThoughNobodyOrOnlyTheRelaysAreOverdue`, `TestARevocationWaitsForARelayThatWasNeverHeard` and `TestAControlNodeThatStartedInACutErasesNothing` in control,
and `TestAKickThatOvertakesABacklogRefusesOnlyThePartsAfterItsPosition` in the publisher.

**Tests that changed.** The relays of control's unit tests now report their clocks, without which no exit is taken. `TestARefusalAtTheEndOfAnOutageKeepsEveryoneElse` demanded the loss. Its successor, `...KeepsEveryoneUpToTheExit`, demands the same of an exit with no position,
and otherwise the guest's presence up to the position and absence after it. The simulation demanded that a speaker be on air when their part is composed. For a part that is composed later it
now demands that they were on air, in true time, 300 ms after the part's end. Its planted bug "slow transactions are sent again" had been found only through this defect,
so it has a new check: the ledger's queue must be short at the end of an overload.

**Role.** Control.
