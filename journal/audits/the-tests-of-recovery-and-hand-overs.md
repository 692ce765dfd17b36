# The changed tests of recovery and hand-overs

An independent check read every test of 27f783df that the fixes up to 1a24d63d changed or deleted, outside `internal/relay`, `internal/rtc/capture` and `internal/mixer/leftover`. It ran none of them.
No limit, workload or seed was eased. One assertion had ceased to test anything, and is mended. Two tests wait for one more event.

## Looser, and mended

`TestPacksThatTurnUpInABucketAfterARecoveryAskForAnother` checks that a pack which a record of absence does not list is not given up. It asked about pack 3, and had come to close the writer at 3 first.
`GivenUp.Has` answers for such a pack without reading the record, so that half passed whatever the record said. Since 905ddbe4 it asks about pack 2.

## Changed, and as strict

| test | change | verdict |
|---|---|---|
| `TestACellOutlivesAZoneAndThenItsLedger`, `TestARecoveryWithoutTwoStoresNeedsForce` | Since 04f2c088 they wait until a store has seen the new ledger, and then run `recover --wait 3s`. | The flag and the assertions are the same. They no longer demand that an empty ledger starts within 3 s, which [nothing promises](../bugs/a-tests-short-wait-covered-a-ledgers-start.md). Other tests still run the command while the ledger starts. |
| About 50 waits in `e2e` | `err == nil` became `succeeded(err)`. | The value is the same. `eventually` and the browser's `until` still give up after a minute. |
| Runs of the lab and the audit, and emulated links | They take a seed from `KITELINE_SEED`. | The runner sets that only with `-soak`, so the seeds are the same. |
| The tests of `internal/control` that call `Decide`, and the simulation | They pass a clock, and not a time. | Each clock gives the time that was passed before. In `webhook_gaps_test.go`, `webhook_outbox_test.go` and the simulation it runs, as a node's does. |
| `TestGreedyHostsLeaveOthersTheirShareOfLargeChanges` | It went with its budget. `TestGreedyHostsLeaveOthersTheirShareOfTheWrites` replaces it. | It has the same payers, length and bounds, and its modest payers write more often and more. |
| `TestAHandOverInTheStudioKeepsEverySeatAndSaysWhatStops` | A former host's copy is refused in the lobby, so no button is pressed. | It now checks that no button is offered. It still checks that the API refuses both copies. |
| `TestAFormerHostsCopyOpensNoRouteOfARoleBeforeOrAfterTheEnd`, and the cast of `guard_test.go` | The operator makes a token before the hand-over. | The same routes are refused to the same tokens. |
| `TestTheLatestClientHasASeatWhoseClientsAnOlderNodeHasDropped`, `TestARoomWithoutAQuarantineWaitsForTheUpgrade`, and the old ledger's case of `TestAStoreCountsWhatARoomWithNoQuarantineDrops` | They were deleted. | They stood for nodes of format 8, which can no longer run beside this build. The store's other case is the same. |
| `TestWhatTheBuildBeforeCannotHoldWaitsForTheLastNodesUpgrade` | It calls `finishUpgrade`, since `requireFormat` is gone. | It demands the same refusal, and the same change of format. |
| `TestEncodersOffers`, `TestAHangingPostDelaysNoOtherRoomsEndAfterARecovery`, `TestDatesRunBackwardOnlyAtADiscontinuity`, `TestARoomWithNoQuarantineCommitsNone`, and the rigs of `health`, `member`, `recovery` and `timeline.js` | They follow new signatures, or share their set-up. | Inputs and assertions are the same. |

## Changed with the behaviour

These asserted what [the hand-over](../hand-over.md) now refuses. CHANGELOG.md has the step for each.

| test | now |
|---|---|
| `TestASuccessorWithNoSeatGetsTheRoleByTakingOne`, and the nameless case of `TestASuccessorWhoClaimsNothingKeepsTheirSeat` | `TestARoleThatACopyOfTheInvitationCouldTakeIsNotGiven` demands the refusal, for four ways to sit and both roles. |
| `TestASuccessorWhoHasUsedATokenFromTheOperatorLeavesNothingToClaim` | The same test demands that the copy can neither join nor claim once the operator has made a token. |
| `TestAFormerHostsStreamKeyTakesNoSeat` | It demands that a connected encoder is told, and its seat freed. It still demands that a later one is refused. |

## Stricter

- Since 9664c8dc the lab's `kept` no longer excuses a frame whose relay was killed within 30 s. Its excuse at a run's end is the same.
- `TestEveryKnownIssueHasATestAndADescription` also reads the tests of `player`.
- A cell of `e2e` fails its test if a relay has logged a reused nonce.
- `TestPlayersSurfaceTheFeedsEventsLiveAndInReplay` bounds how early the host's tile leaves, `TestTheWebhookHearsEveryEventInOrderThroughFailures` checks the content type, and `TestALostIndexPageCostsNoPartOfAnotherPack` checks that the head is marked as gapped.

## A new test that was eased with its rule

`TestARecoveryLeavesTheBucketOfAnotherCellAlone` first refused a copy of a cell that had only a control node. Since 9d0f5aee its copy has a store too, because [a recovery takes the bucket otherwise](../whose-packs-a-recovery-takes.md) while the original's ledger is down.
That commit's other changes are as strict. The rig of `internal/recording/recovery` no longer passes `--cell-id`, so its tests go through the check of the owner again.
