# A test's short wait for lost stores also covered a ledger's start

**Found by** a soak on full cores, in which `TestACellOutlivesAZoneAndThenItsLedger` failed 4 runs of 6 with "start all the control nodes first".

**Cause.** The test wiped and started the control nodes, and at once ran `kiteline recover --wait 3s`. It shortens that wait from 20 s so as not to sit out the stores that it has lost.
But the flag also bounds the wait for the ledger, and on full cores the new members took about 3 s to vote. The command's answer was right. No promise gives a new ledger 3 s, and the test shares its cores.

**Fix.** The test first waits until a store has seen the new ledger, as the other tests of a short wait do. `TestARecoveryWithoutTwoStoresNeedsForce` had the same race, and has the same fix.
Each then passed 3 runs of 3 on cores that were as full. The tests that keep the default wait still run the command while the ledger starts.

**Cost.** None.

**Role.** Tests.
