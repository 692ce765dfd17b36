# After a rotation and a recovery, an old key opened a second room

**Found by** a tester of control.

**How it showed.** The key of a recovered room got 201 and another id.

**Cause.** The salt of the ids was only in the ledger, and a rebuilt one derived it afresh from the current secret.

**Fix.** Every stamp holds the ledger's salts. `kiteline recover` gathers them from the stores, and an opening looks its key up under each. Stamps of the older format hold none,
so for those it adds the salt that the current secret gives.

**Cost.** A stamp has space for 48 salts, so keys from before more recoveries than that are forgotten.

**Test.** `TestAKeyOpensNoSecondRoomAfterARotationAndTwoRecoveries` in `e2e`.

**Role.** Control.
