# The soak

**The rule.** A test that is new or changed runs many times under `go run ./scripts/e2e -soak`, and each failure is traced. This page counts those runs.

## Conditions

All runs were on four cores of a busy 32-core machine. The soak pauses one of a test's processes at a time, and gives every second run another seed.

| cores | load | pauses |
|---|---|---|
| shared | Half the usual booking, which kept the cores 95 to 100% busy. Tests took about 1.5 times as long as usual. | up to 300 ms, about two a second |
| own | One or two tests at a time, beside package tests at idle priority or a build | up to 25 ms, two to four a second |

The aim was 30 runs of each test at risk. Four cores did not allow that, and **these counts cannot show a failure in a hundred.**

## End-to-end tests

Of 256 runs of 97 tests, 6 failed. 47 tests ran once and passed, and are listed at the end.

| test | cores | runs | failed | cause |
|---|---|---|---|---|
| `TestACellOutlivesAZoneAndThenItsLedger` | shared | 9 | 4 | All came in the first 6 runs: [a wait of 3 s also covered a ledger's start](../bugs/a-tests-short-wait-covered-a-ledgers-start.md). The test is mended. |
| `TestASpeakerUnderNodeTalksWithChromium` | own | 14 | 2 | Both came in the first 6 runs, on full cores: [the client hung up a working connection](../bugs/a-working-connection-was-given-up-as-unreachable.md). It is fixed. |
| `TestFirefoxOpensItsNextVideoWithNoEarlierPicture` | shared | 8 | 0 |  |
| `TestAGuestWhoHasStreamedByRTMPGetsTheRoleFromTheirSeat` | shared | 7 | 0 |  |
| `TestAWholeTrackObeysAMuteAndAKickAndLastsAsLongAsItsRecording` | shared | 7 | 0 |  |
| `TestNoQuarantinedFrameIsForwardedMixedOrInATrack` | shared | 7 | 0 |  |
| `TestACellWaitsForAZoneUntilItsUpgradeIsFinished` | shared | 6 | 0 |  |
| `TestAMuteAsTheRoomIsCutOffErasesNobodyElse` | shared | 6 | 0 |  |
| `TestAMuteWhileTheRoomIsCutOffErasesNobodyElse` | shared | 6 | 0 |  |
| `TestARestoredLedgerIsRecoveredWithoutAZone` | shared | 6 | 0 |  |
| `TestChromiumTalksWithOnlyWhatReactNativeHas` | own | 6 | 0 |  |
| `TestSignalingLeavesTheMembersWhileAnAPINodeIsUp` | shared | 6 | 0 |  |
| `TestAPINodesNeitherBlockNorMissARecovery` | shared | 5 | 0 |  |
| `TestARecordingPlaysToItsEndWithoutItsFirstPart` | shared | 5 | 0 |  |
| `TestEventsThatTheWebhookHasNotAcceptedOutlastARecovery` | shared | 5 | 0 |  |
| `TestRoomsThatNoMixerTakesPage` | shared | 5 | 0 |  |
| `TestStoresWithNoByteFreeLetTwoMembersStartTheLedger` | shared | 5 | 0 |  |
| `TestTheAPIBehindNginxOutlastsARollingRestart` | shared | 5 | 0 |  |
| `TestAHandOverInTheStudioOutlastsAReloadAndSparesTheLinksOfGuests` | own | 4 | 0 |  |
| `TestARecoveryLeavesTheBucketOfAnotherCellAlone` | shared | 4 | 0 |  |
| `TestARecoveryLeavesTheStoresOfAnotherCellAloneWhileItsLedgerIsDown` | shared | 4 | 0 |  |
| `TestASlotsFirstGOPSurvivesReordering` | own | 4 | 0 |  |
| `TestChromiumIsBackSoonAfterAChangeOfNetwork` | own | 4 | 0 |  |
| `TestChromiumIsBackSoonAfterALongTimeWithoutANetwork` | own | 4 | 0 |  |
| `TestHalfOfAFullRelaysRoomsTurnHostile` | own | 4 | 0 |  |
| `TestNothingThatASlowEncoderFilmedUnderAMuteIsSaved` | own | 4 | 0 |  |
| `TestPlayersSurfaceTheFeedsEventsLiveAndInReplay` | own | 4 | 0 |  |
| `TestSpeechThatANarrowedUplinkDelaysIsInTheFeedOrTheSpeakersTrack` | own | 4 | 0 |  |
| `TestTimedMessagesDoNotFillTheSmallestControlDisks` | own | 4 | 0 |  |
| `TestARecoveryWithoutTwoStoresNeedsForce` | own | 3 | 0 |  |
| `TestSmallFailoverScenarioKeepsEveryPromise` | own | 3 | 0 |  |
| `TestSmallStallsScenarioKeepsEveryPromise` | own | 3 | 0 |  |
| `TestSmallStockScenarioKeepsEveryPromise` | own | 3 | 0 |  |
| `TestSmallZombiesScenarioKeepsEveryPromise` | own | 3 | 0 |  |
| `TestAControlNodeThatHearsNobodyErasesNothing` | shared | 2 | 0 |  |
| `TestAFrozenRelayThatHasLostARoomWaitsForAStalledLink` | shared | 2 | 0 |  |
| `TestAKickBindsTheFeedWhileControlDoesNotHearTheRelay` | shared | 2 | 0 |  |
| `TestAKickOrAnEndThatOvertakesABacklogKeepsWhatWasSaid` | shared | 2 | 0 |  |
| `TestAPauseOfTheOnlyRelayLeavesNoGap` | shared | 2 | 0 |  |
| `TestARelayThatMissedAKickHandsInOnlyWhatCameBefore` | shared | 2 | 0 |  |
| `TestARelayThatReturnsAfterTheEndIsStillHeard` | shared | 2 | 0 |  |
| `TestAnEncoderIsRecordedThroughALongPauseOfItsRelay` | shared | 2 | 0 |  |
| `TestAnEncoderIsRecordedThroughAPauseOfItsRelay` | shared | 2 | 0 |  |
| `TestAnEncoderIsRecordedThroughAShortPauseOfItsRelay` | shared | 2 | 0 |  |
| `TestAnEncoderOutlivesAPauseOfItsRelay` | shared | 2 | 0 |  |
| `TestTheListOfNodesShowsRoomsWithoutAStandby` | shared | 2 | 0 |  |
| `TestWhatALinkHoldsAtTheRoomsEndIsSaved` | shared | 2 | 0 |  |
| `TestWhatIsMixedFromARestartedRelaysLogIsNotInTheTracksToo` | shared | 2 | 0 |  |
| `TestWhatIsSentToARelayAsItStopsIsKept` | shared | 2 | 0 |  |
| `TestWhatOnlyAStandbyThatLosesItsPostHasIsKept` | shared | 2 | 0 |  |

## Package tests

Of the package tests that came after 8443550d, 264 ran about 3,700 times under the race detector, at idle priority on those cores. Each ran for 4 s or 30 times. None failed.
The 115 tests of the later fixes ran 1378 times in the same way, for 4 to 6 s each, so the dearest ran only once or twice. One failed 1 run of 10, on [a data race in control](../bugs/a-claim-read-a-request-that-was-still-being-decided.md), which is fixed.
With that fix, the 22 new tests of `internal/control` passed 421 more runs.
The 264 leave out `internal/relay`, `internal/node` and the simulation. One test of the ledger's members was run so by mistake, though it needs cores of its own. Its members did not start within a minute.

## Runs that proved nothing

The first runs had three tests and two builds on the four cores, with 80 runnable threads. Tests took two to eight times as long as usual, and 4 of 23 failed.
In two of them the ledger or the control nodes did not answer, in one a player never played a message, and in one a kick took 1.2 s.

A wrong guess caused some of that load. Where the kernel groups processes by session, `chrt --idle` yields only to its own session. The suite's background targets share the runner's session, so they do yield.

## Thin margins

**A kick while a speaker connects to a standby.** The native speakers' tests allow 1 s until a kicked guest is silent. It usually takes 20 to 120 ms, but took 0.9, 1.0 and 1.2 s on full cores.
The relay that those tests kill comes back as the standby at about the time of the kick. The page then adds 18 transceivers in one task, which lasted 310 to 530 ms in Chromium on busy cores, and it handles no signal meanwhile.
That is the likely cause, also of [the 591 ms](../failures-by-chance.md) that was seen once. Nothing was changed: a timer between the slots would be throttled in a hidden page, and would slow each failover.

**The small stock scenario's poor listener** missed 5 to 37% of its video in 10 runs of the first 7 s, and 21% on average. The limit is 50%.
It was [23% before](../chance-in-virtual-time.md#margins) the relay [stopped resending openings](../bugs/an-opening-was-resent-before-the-path-was-measured.md), so that fix has not removed this risk of about one run in a hundred.

**The watch page on a narrow link** needs eight cores, and was not soaked. [Its margin](../adapting.md#why-a-fall-still-leaves-so-little) is as it was.

## Tests that ran once

- `TestABacklogOfFormat5IsRecordedAfterTheUpgrade`, `TestABacklogOfFormat5IsRecordedThoughItsMixerStartsLast`, `TestABacklogOutlivesTwoMixers`
- `TestABacklogOutlivesTwoMixersAndAnEdge`, `TestABanGuardsTheRecordingOfARoomThatARecoveryEnded`, `TestABrowserThatWasReplacedHidesNobodysVideo`
- `TestAClientThatReachesOnlyTheStandbyTakesOverAtOnce`, `TestAColdStartDoesWithoutAMemberWhoseDiskHangsAsItWaits`, `TestADisplacedNodeReturnsOnceItsNamesakeIsStopped`
- `TestADrainEndsBesideMutedSpeakers`, `TestAGoSpeakerKeepsItsSeatAndGetsItsRoleAtAHandOver`, `TestALongPauseOfTheOnlyRelayLeavesNoGap`
- `TestAMixerThatIsCutOffFromTheRelaysAloneLeavesNoGap`, `TestAMixerThatIsCutOffInAnOutageOfControlLeavesNoGap`, `TestAMixersDeathInAnOutageOfControlLeavesNoGap`
- `TestAMixersPauseInAnOutageOfControlLeavesNoGap`, `TestAMutedSpeakersSenderIsGivenNoVideo`, `TestAPauseOfACellsTwoRelaysLeavesNoGap`
- `TestAPauseOfBothRelaysBesideAThirdLeavesNoGap`, `TestAPrimaryThatIsCutOffFromTheMixerAndTheStandbyLeavesNoGap`, `TestAQuarantineInS3LastsAsLongAsItsRecording`
- `TestAQuarantineOnDisksLastsAsLongAsItsRecording`, `TestARestartedEdgeNeverServesABannedUser`, `TestAShortCutOfTheOnlyMixerLeavesNoGap`
- `TestAStandbyInUseThatIsCutOffFromTheMixerAndThePrimaryLeavesNoGap`, `TestAnEncoderOutlivesADrain`, `TestAnEncoderOutlivesALongPauseOfItsRelayUntilAnotherConnects`
- `TestAnEncoderTakesOverFromABrowserAtOnce`, `TestAnEncoderThatNeverConnectsLeavesTheHostOnAir`, `TestAnyCellKeepsTheQuarantineForTheOperator`
- `TestChromiumsVideoIsRecordedThoughItCannotTellControl`, `TestClientsThatNeverConnectLeaveTheSeatAsItWas`, `TestFirefoxsVideoIsRecordedThoughItCannotTellControl`
- `TestOnlyTheHostAndTheOperatorGetTracksThroughAnyCell`, `TestPicturesOutliveARelayAndAMixerThatDieTogether`, `TestRelaysThatAreCutOffFromControlLeaveNoGapAsTheyFailOver`
- `TestSeatsHandOversAndMessagesHoldBesideNodesOfTheLastRelease`, `TestTheLastSecondOutlivesTheOnlyMixerAndRelay`, `TestTheLedgerDoesWithoutAFollowerWhoseDiskHangs`
- `TestTheLedgerDoesWithoutALeaderWhoseDiskHangs`, `TestTheOnlyMixerIsReplacedInAnOutageWithoutAHole`, `TestTheStudioLearnsOfANewEdge`
- `TestTheStudioOutlivesTheReplacementOfEveryMember`, `TestVideoThatIsOffForAWhileWithNoMixerIsNotRecordedMeanwhile`, `TestVideoThatIsTurnedOffWithNoMixerIsRecordedUpToThen`
- `TestWhatIsSaidOutlivesTheRelayThoughTheRoomEndsAtOnce`, `TestWhatIsSaidWithNoMixerOutlivesTheRelay`

## Under steal

These runs had [imitated steal](../lateness-under-steal.md), on two cores, or three in four runs. That is fewer than most of these tests book, so a spell leaves them less CPU than it would in CI.
The share was 55 to 70%, for about a third of the time. The first 28 runs had the kinder imitation. **So few runs cannot show that a test is safe.**

We took the tests in this order of risk, which came from reading them:

1. The four drills, which run for over a minute each, had no rule for steal, and had failed CI so.
2. The stock players' delay, with under a second to spare, and their holds at a death.
3. The rehearsal of 2,000 rooms, which uses 40% of its cores.
4. Limits of 0.4 to 1 s on a gap in sound or picture, and tests that take a browser's sound for steady.
5. Limits of 3 s and more on a failover.
6. The lab's scenarios, whose verdict has a rule for steal, and tests that wait for a minute.

Of 141 runs of 87 tests, 13 failed.

| test | runs | failed | cause |
|---|---|---|---|
| `TestAStockPlayerIsUnderFourSecondsBehind` | 4 | 1 | Chromium played slowly, and was 5.1 s behind. That is now the known bug. |
| `TestTheFeedIsUnderFourSecondsBehindThroughVarnish` | 4 | 2 | The same, at 4.1 and 4.6 s. |
| `TestStockPlayersPlayALadderThroughTheDeathOfItsMixerAndOfTheirEdge` | 3 | 1 | video.js held for 4.0 s, as the real feed fell behind. That is now the known bug. |
| `TestARelayThatIsCutOffAndPausedHandsInOnlyWhatWasOnAir` | 2 | 1 | `in_step`, `kept` and `recorded`, on two cores of which it needs 1.8. It passed on three cores at 55%. |
| `TestALossOfPowerEverywhereSparesWhatTheRelaysSynced` | 2 | 1 | `in_step`, by up to 1.3 s. That is now a known bug, up to the steal. |
| `TestPrivateShowsKeepTheirRulesWhileAnyNodesFail` | 1 | 1 | `in_step`, for two lone packets. The same. |
| `TestSeatChangesArePromptInACellOfTwoThousandRooms` | 2 | 2 | Once p99 was 2.1 s, which is now the known bug. Once 2 of 700 openings were refused with "no mixer is up", after nine spells. **That would still fail.** |
| `TestSpeechThatANarrowedUplinkDelaysIsInTheFeedOrTheSpeakersTrack` | 5 | 4 | The browser made 1.1 to 3.4 s less sound, which the test took for a loss and now counts at the link. **Three of four later runs still failed:** twice about 0.4 s more was in neither the feed nor the track, and once the feed lacked 7.4 s. Neither is traced. |
| `TestAStockPlayerStaysUnderFourSecondsBehindThoughItsHostSteals` | 23 | 0 | It is new, and makes its own steal. |

These ran once, and the lab found the run invalid, with nothing broken that no fault excuses:

- `TestSmallStallsScenarioKeepsEveryPromise`, `TestSmallStockScenarioKeepsEveryPromise`, `TestSpeakersLeaveAControlNodeWithABadLink`

These passed three times:

- `TestAGoSpeakerWithAnEpochIsHeardFromItsUnmuteAndNoSooner`, `TestASlotsFirstGOPSurvivesReordering`, `TestChecksFromOtherAddressesKeepTheOneInUse`
- `TestChromiumIsRecordedWhileItsDownlinkIsDead`, `TestChromiumSendsItsVideoWhileItsDownlinkIsDead`

These passed twice:

- `TestACameraThatSendsKeyframesOnRequestNeverFreezes`, `TestAHungEdgeDoesNotStopTheFeedBehindNginx`, `TestAHungEdgeDoesNotStopTheFeedBehindVarnish`
- `TestAStockPlayerPlaysThroughTheDeathOfAMixerAndOfARelay`, `TestChromiumIsBackSoonAfterAChangeOfNetwork`, `TestChromiumIsHeardAfterItMovesBack`
- `TestChromiumKeepsItsVideoThroughAShortStall`

These passed once:

- `TestABacklogOfManyChangesIsDrawnAsTheRoomLookedAtEachTime`, `TestABanBindsAtTheEdgesOfEveryCell`, `TestABrowserIsBackAfterAChangeToANarrowNetwork`
- `TestABrowserIsBackThoughItsOffersAreSlow`, `TestABrowserJoinsOverANarrowUplink`, `TestABrowserJoinsPromptlyPastADeadCell`
- `TestABrowsersColourReachesTheFeed`, `TestABrowsersVideoIsInTimeAcrossAnOcean`, `TestACameraThatSendsKeyframesOnRequestOutlastsATimeWithNoMixer`
- `TestACameraThatSendsKeyframesOnRequestOutlastsItsMixer`, `TestADownloadFromAnotherCellDoesNotWaitForASilentEdge`, `TestAFullLinkIsRationed`
- `TestAGoSpeakerStopsSoonAfterAnotherClientHasTakenItsSeat`, `TestAGuestCannotFreezeTheFeedByMutingThemselves`, `TestAGuestInChromiumComesThroughBackstageIntoARealShow`
- `TestAHostCannotExhaustControlByShowingTheirRoom`, `TestAHungEdgeDoesNotHoldADownloadBehindNginx`, `TestAJoinerDoesNotWaitForALeaderThatHasFallenSilent`
- `TestAKickedGuestCannotSilenceTheNextInTheirSeat`, `TestALayoutAndItsMessagesOutlastTheMixerAndObeyAKickAndADeletion`, `TestAMuteLeavesAnothersCameraWithRareKeyframesInTheFeed`
- `TestAPhoneOverRTMPIsInStepAgainAfterEitherTrackHasPaused`, `TestARestreamOutlivesANodeOfEachRoleAndObeysAKick`, `TestASignalledEdgeHandsItsRestreamOverWithoutLosingAFrame`
- `TestASignalledEdgeWaitsForADestinationThatIsBehind`, `TestASmallBackboneRunPasses`, `TestASpeakerLeavesASilentRegionWithinThreeSecondsAndReturnsToIt`
- `TestASpeakerUnderNodeTalksWithChromium`, `TestAStreamEndsWithItsToken`, `TestASyntheticSpeakerIsSeenAndHeardInARealRoom`
- `TestAViewerCannotStopKicksInOtherRooms`, `TestAnAcknowledgedUnmuteIsRecordedThoughTheMixerHasLostTheLedger`, `TestAnEdgeThatHangsAfterTheOthersRestartDoesNotStopTheFeedBehindNginx`
- `TestAnEdgeThatIsCutOffDoesNotSlowTheFeedBehindNginx`, `TestAnEncoderWithLookaheadIsSeenWhenItIsHeard`, `TestAnRTMPEncoderIsSeatedMutedAndKickedAndOutlivesItsRelay`
- `TestAnRTMPEncoderOfOneFrameASecondIsInTheFeed`, `TestChromiumRecoversVideoFromFEC`, `TestChromiumRecoversVideoFromFECFromTheJoinOn`
- `TestChromiumTalksWithOnlyWhatReactNativeHas`, `TestEveryMemberIsReplacedWhileARoomPlays`, `TestEveryWayOfSendingH264IsSeenAfterAnUnmuteAndAFailover`
- `TestFirefoxIsBackSoonAfterAChangeOfNetwork`, `TestHalfOfAFullRelaysRoomsTurnHostile`, `TestMutesLeaveAnothers1080pCameraInTheFeed`
- `TestNoFloodOfConnectionsLocksOthersOut`, `TestNoTokenHolderCanTakeWhatIsAnothers`, `TestNothingThatASlowEncoderFilmedUnderAMuteIsSaved`
- `TestOneSpeakerCannotStopTheOthers`, `TestOneViewerCannotStopEveryRoomsChanges`, `TestPlayersSurfaceTheFeedsEventsLiveAndInReplay`
- `TestRTMPEncodersAreRefusedReplacedAndComeBack`, `TestShakaPlaysSyntheticAndRealRoomsLive`, `TestSoundThatCatchesUpAloneTakesNothingFromUnderAMute`
- `TestSpeakersLeaveARelayThatCannotHearThem`, `TestTheEndOfASilentlyDeadMemberHoldsNoFeed`, `TestTheGoSpeakerAndPlayerOutliveARelayAnEdgeAndAToken`
- `TestTheLabSaysWhatWentWrong`, `TestTheLedgerServesSoonAfterARemovedMemberReturnsFirst`, `TestTheLedgerServesSoonAfterTwoMembersReturnTogether`
- `TestTheWatchPageJumpsToLiveAfterAnOutage`, `TestValidRequestsCannotStopEveryRoomsChanges`, `TestVideoThatTheMixerWillNotTakeIsReportedEverywhereUntilItIsMended`

The other timed tests were not soaked. The likeliest of them to fail are those that need more than two cores' worth of CPU: the real show of four voices, the three browsers' show, the tutorial's application and Chromium's video at 5% loss.

**More memory overbooks nothing.** With 64 GiB the runner allows 33 tests at once, where 32 GiB allowed 13. In a replay of the records on eight cores, the bookings of CPU let at most 12 run, so the two schedules are the same.
