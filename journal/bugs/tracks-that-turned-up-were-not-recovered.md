# Tracks that turned up were nothing to recover

**Found by** an independent test of the operator's tools.

**How it showed.** Stores were restored under a living ledger, and recovered by force. The real ones then turned up, and were ready. `recover` declined. A track kept 249 of 285 packets, and had lost its user.

**Cause.** The recovery kept the ledger's head at its full length, and dropped the addenda and the air log that no pack had. A store compared only segments and deletions with it.

**Fix.** A store also asks for another recovery if a pack that the last did not read has an addendum, or a final air log, that the room's head lacks.

**Cost.** A table does not say whether an addendum was committed. So a store that missed a recovery, and alone has an addendum that was not, asks for one in vain.

**Test.** `TestAStoreWithPartsOfTracksThatNoRecoveryFoundAsksForAnother` in internal/store.

**Role.** Store.
