# A recovered arbiter recorded a rival plan

**Found by** a tester of the runbooks, in what [an earlier fix](a-new-key-was-called-reused.md) left.

**How it showed.** A key was tried just before and just after the recovery of the first of two cells. It was then `unavailable` for most of a minute, with both up.

**Cause.** The arbiter had lost the key's plan, and recorded a new one before it had copied the other cell's. The key needed both to agree.

**Fix.** While a registry has neither a quorum nor a holder, a try first reads the registrars, and proposes a plan that one of them has. Any plan may be proposed, so this changes nothing of what is safe.

**Cost.** One more round for an opening with a key, until the handover.

**Test.** `TestAKeyThatWasTriedAcrossARecoveryOpensItsRoomAtOnce`.

**Role.** Control.
