# The tests that the last fixes changed

An independent reading judged each existing test, and each clause of the lab, that these changes altered or deleted: the reading of a crowded socket, the lab's demand for unheard speech, the deletion of the quarantine's gate for format 8, the watch on a bucket's superblock, and the claims of plain guests. The question was whether any limit, timing, workload or seed had been eased.

**No limit, timing or seed was eased.** But the deletion of the gate changed a default, and so [disarmed one planted bug and loosened three helpers](#a-keepers-default) without touching their assertions. All four are restored.

| test, helper or clause | change | verdict |
|---|---|---|
| The lab's `kept` for links that stall, and at the edges of on-air intervals | A starve or a steal no longer excuses audio. The clock's error has moved to the other side of one comparison, and `AtEdges` is now `MayBeQuarantined`. | Stricter. The comparison is the same, and the clause for stalling links still refuses the quarantine. |
| The lab's `kept` for other links | All audio that a link delivered is now owed. | New, and it replaces nothing. Its frames count towards the rule by which the lab reads tracks again, which is unchanged. |
| `TestARoomWithoutAQuarantineWaitsForTheUpgrade`, `TestAQuarantinedStreamShowsThatTheLedgerHasItsFormat`, and the case "the ledger is of old" of `TestARoomWithNoQuarantineCountsWhatItDrops` and `TestAStoreCountsWhatARoomWithNoQuarantineDrops` | They are deleted. | Sound. They tested a running cell of format 8, which this build does not join, and their code went with them. The remaining cases keep their inputs and assertions. |
| `TestWhatTheBuildBeforeCannotHoldWaitsForTheLastNodesUpgrade` | It calls `finishUpgrade` in place of `requireFormat`, which only led there. | As strict. |
| Five tests in internal/mixer/leftover | They now set `NoQuarantine`. | The same. They had no quarantine before, since their format was 0. |
| `newModerated`, `show.saved`, `TestARoomWithNoQuarantineCommitsNone` | They no longer give a format. | The same. |
| The other tests on leftover's `rig` and the mixer's `taping` | Their rooms now have a quarantine, as rooms do by default. | As strict. Both helpers tell the quarantine from the track. |
| `TestPacksThatTurnUpInABucketAfterARecoveryAskForAnother` | It asks about pack 2 in place of pack 3. | Stricter. Pack 3 was answered before the record was read. |
| `TestOnlyARunningLedgerMovesTheMarkOfABucket` | It passes a write that takes no time. | The same marks and verdicts, over a watch of the same length. |
| `seatSearch.claim`, `seatSearch.connect` | They pass the secret as the server does. | As strict. The search's steps and invariants are unchanged. |
| `meteredLedger` | It counts a transaction that puts a value, and no longer one that only compares. | As strict for the bytes that are written, with the same upper and lower bound. |
| `queue.run` in the shedder's test | It passes a fill of 0. | The same. It still tests the shedding by eighths, and the crowded socket has tests of its own. |
| `TestSpeechAfterAnUnheardUnmuteOutlivesARelayThatHasLongBeenCutOff` | Its body is now `lostInACut`. | The same 4 s, 2 s and 500 ms, and no loss is allowed. |
| `pauseMicrophone`, `repairByAllMeans` | An earlier narrowing is undone. | Stricter. The file is again what it was before that narrowing. |
| `TestWhatARelayDropsIsReportedUntilItEnds`, `newFront` | They have a new case and a new hook. | The older cases are the same. |

## A keeper's default

A `leftover.Keeper` that had been told nothing used to have no quarantine. It now has one, and four places relied on the old default.

- **The planted bug "mixers drop what they cannot verify"** was planted by not calling `FollowPolicy`. That no longer changed anything, and `TestPlantedBugsAreFound` failed, with 0 of 200 seeds.
- **`keepTracks` in internal/mixer/align, and `placeAudio` and `waking.kept` in internal/relay,** count the packets of every chunk as saved in the track. A packet that the keeper could not verify used to be missing there. It would have passed from the quarantine.

Each of the four now sets `NoQuarantine`. The first seed then finds the planted bug, and the tests on the three helpers pass, so the looser form had hidden nothing.
