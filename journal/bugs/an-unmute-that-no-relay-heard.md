# An unmute or a kick that no relay had heard of was acknowledged

**Found by** the audit. A tester of the feed showed the same of mixers, and a second tester of control found what the first fix left out.

**How it showed.** In `outage-random`, at seed 4202, all control nodes could hear the other nodes and not send to them, for 15 s. A guest was unmuted in that time, and was missing from the recording until it ended.
With both of a room's relays cut off from the ledger, a kicked speaker's packets were still forwarded 12 s after the acknowledgement.
With the mixers cut off from control, an unmuted guest was missing until the cut ended. A mute in such a cut took 16 s of the *host* from the recording: the ledger refused all that the mixer had composed since, and its successor had no input to compose it again.

**Cause.** A change was acknowledged once it was in the ledger, and relays and mixers learned of seats only from there.

**Fix.** Control also sends the seats to the room's relays and mixer, whose mirrors take them ahead of the ledger, and [answers only when they have them](../../docs/design/control.md#changes-in-force). Each heartbeat has its
node's revision, so either way to a node is enough. A node that neither way reaches must first lose the room, or be dead. Each relay passes every change on to the mixer by itself, so one that gets a room's media also gets its seats. A relay takes the offer of a speaker whose seat came that way.

At first only the primary told the mixer of an exit, so a mute as it died was acknowledged and never arrived, which took 10 s of the host. And changes that named no seat were not sent:
a kick after a leave that the relay had missed was acknowledged while the guest was still forwarded. Now every change to the feed, a timeout's too, goes to all three nodes.

Refusing changes while the relays report a lost ledger would have left the moment before they notice, and would have kept a kick out of the feed. So the change is written, and only its answer waits.
The exception is an exit that could reach the mixer in no way, which is refused. Control takes up to 2 s to notice that, and after an exit in that time the parts must be composed again. A successor could not do that: it adopted the refused copies,
and so asked the relays only for what came after them, and the relays had dropped what was copied. Now it adopts no part that its seats refuse, and a mixer that has lost the ledger has its relays keep all that is not committed.
The mixer that stays keeps 47 s of input, and [has the rest replayed](a-late-exit-left-a-gap.md).
No relay waits for anything, and speakers talk on without control as before.

A refused connection to a node that is not heard is taken for its death. A firewall that rejects both looks the same. A relay that has lost a room in a cut still forwards between speakers who have lost their signaling too, and so stay on it.

**Cost.** Up to five requests on the mesh for each change to a seat, and their RTT in its latency; speed was not measured. A change that meets a silent relay or mixer waits for the failover, about 1 s or 0.5 s, and up to 3 s for a relay that is still heard. With no node to
take over it is `unavailable`. A room whose standby is cut off has none from its next change until that is back.
In an outage of the ledger every room now fills its relays' archive, so the rooms of a mixer that dies in it have a smaller share of that memory; the relays' CPU for it was not measured. Format 4.

**Test.** In e2e, `TestAnAcknowledgedUnmuteTakesEffectThoughTheRelayHasLostTheLedger`, `TestAnAcknowledgedUnmuteIsRecordedThoughTheMixerHasLostTheLedger`, `TestRelaysThatHaveAllLostTheLedgerForwardNoKickedSpeaker`,
`TestAMuteAsThePrimaryDiesErasesNobodyElse`, `TestAStandbyTellsTheMixerOfAMute`, `TestAKickAfterAnUnheardLeaveWaitsForTheRelay`,
`TestAMuteWhileTheMixerIsCutOffErasesNobodyElse`, `TestAMuteWhileTheRoomIsCutOffErasesNobodyElse`, `TestAMuteAsTheRoomIsCutOffErasesNobodyElse`, `...ThoughThePartsWereCopied` and `TestAStandbyThatCannotHearOfAKickLosesTheRoom`. `TestAChangeIsAcknowledgedOnlyOnceTheNodesThatNeedItHaveIt` and `TestEveryNodeOfARoomIsSentWhatChangesItsFeed` in control, and `TestSeatsThatCameAheadOfTheLedgerStayUntilItHasLaterOnes` in the ledger.

**Tests that changed.** `TestChromiumPlaysNobodyUnderAnothersName` and its twin for Firefox need a kicked speaker's packets to go on coming. So control is now cut off from the relays too, and they demand that the kick and the join are not acknowledged.
Their earlier case is `TestRelaysThatHaveAllLostTheLedgerForwardNoKickedSpeaker`.

**Role.** Control.
