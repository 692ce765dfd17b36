# `kiteline recover` cut off what a serving ledger announced during its scan

**Found by** a tester of the stores, by reading.

**How it showed.** The command read the heads, then the packs, and replaced the heads without comparing them. On a ledger that was serving, all that was announced in between was dropped.
If a room opened meanwhile it failed instead, and left the live mixers' writers closed.

**Cause.** It assumed that no node obeyed the ledger.

**Fix.** It first puts the ledger in doubt, with an objection of its own, and reads the heads after that. If it refuses to go on, it takes the objection back. If it is killed, the
cell stays halted, and says to run it again.

**Cost.** Such a cell is down for the whole scan.

**Test.** `TestALedgerThatIsServingIsHaltedForItsRecoveryAndResumesAfterARefusal` in `internal/recording/recovery`, and `TestStoresThatTurnUpAfterARecoveryAskForAnother` in `e2e`.

**Role.** Store.
