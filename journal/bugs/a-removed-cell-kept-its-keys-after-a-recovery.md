# A removed cell kept its keys after a recovery

**Found by** a tester of the runbooks.

**How it showed.** A cell that had once been drained was removed by force, heard of that, and was recovered before it had handed its keys over. New keys were then `unavailable` in the whole service, for good.

**Cause.** A cell hands over the keys of a registry only once it has seen a later era. A recovery forgets the era, and a removed cell polls nobody.

**Fix.** A recovered cell that is no member records no keys, so it takes every registry for replaced.

**Cost.** None.

**Test.** `TestACellThatIsRecoveredAfterItsRemovalHandsItsKeysOver` in `internal/control/federation`.

**Role.** Control.
