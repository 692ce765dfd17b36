# After a recovery, a relay handed in what was saved already

**How it showed.** `TestAWholeTrackObeysAMuteAndAKickAndLastsAsLongAsItsRecording` failed in 2 runs of 19, with "the track is another after a recovery". In the one that we had instrumented, the listed bytes had grown by 40%.

**Cause.** A takeover had made the log overdue, and the relay still had those blocks on disk as context when the ledger was lost. A recovery restarts it. Its files have no offsets, and a rebuilt head has none, so it handed in all.
A download has each packet once, but the relay's dates differ a little from the mixer's, so the file changed. Nothing was lost.

**Fix.** A relay that stops erases each room whose blocks are all saved, and behind the head. One that is killed, or still owes some of a room, hands in copies as before.
In a variant of the test that forces the case, copies came in both runs that had such blocks before the fix, and in none of six after it.
We weighed having a download prefer the mixer's copy. The listed size and length would still change.

**Test.** `TestAfterAStopOnlyRoomsWithUnsavedMediaAreHandedInToARecoveredCell`.

## After a kill

We had been wrong about the head. It keeps its offsets through a recovery, but is then in the catalog, which no relay reads. So the same befell any relay that came back after its room had moved there.

**Fix.** The store, which reads the head wherever it is, leaves out what its offsets have passed, but for the context of later video. It does not if a replay had to skip one of the blocks, or if the relay's clock has been set back.
To write the offsets to the relay's disk would not do, since commits go on after the kill.

**Cost.** The copies are still uploaded. An upload has one more field, which an older store ignores.

**Test.** `TestAfterAKillNothingThatIsSavedIsSavedAgainInARecoveredCell` and `TestWhatTheHeadsOffsetsHavePassedIsNotSavedAgain`.

**Role.** Relay.
