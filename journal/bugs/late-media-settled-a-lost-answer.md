# Late media settled a change whose answer a recovery had lost

**Found by** `TestARecoveryKeepsTheLastSegmentAndTheNewestRoom`, which failed once in a run of the whole suite.

**How it showed.** A room's end had succeeded just before the ledger was lost. Its repeat after `kiteline recover` got `ended`, which says that the change did not happen.
For a minute after a recovery the right answer is `unavailable`.

**Cause.** Control gave that answer only for a room of which the ledger held nothing. A recovery puts every head in the catalog, but a relay that hands in late media
brings its room's head back to the ledger. The room then looked like one that had been retired with its answers. The test nearly always asked before the relay had handed in.

**Fix.** A head without the room's answers counts as a head in the catalog.

**Test.** `TestLateMediaDoesNotSettleAChangeWhoseAnswerARecoveryLost`.

**Role.** Control.
