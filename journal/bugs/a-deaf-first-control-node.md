# A first control node that heard nothing stopped webhooks, standbys and drains

**Found by** a tester of control.

**How it showed.** control-0 could send and not receive. It stayed `up`, and 30 s later none of the work that needs only one node had been done.

**Cause.** That work went to the first control node that was up, and only silence changed that. The stores chose who archives in the same way.

**Fix.** A control node whose heartbeat says that it has lost the ledger is passed over. Stores hear no heartbeats, so each does the first one's chores too, more rarely the later it is in line.

**Cost.** The second and third stores read all heads every 150 and 270 s.

**Test.** `TestAFirstControlNodeThatHasLostTheLedgerHoldsUpNothing`, `TestAChoreOfTheFirstStoreIsNotLeftToItAlone`.

**Role.** Control.
