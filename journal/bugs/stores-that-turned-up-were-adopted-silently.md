# Stores that turned up after a recovery were adopted silently

**Found by** a tester of the stores.

**How it showed.** After a recovery from a backup, two stores came back on their real disks and were ready. Eight segments were not served, a deleted
recording was, and `kiteline recover` found nothing to do.

**Cause.** Any disk of an earlier lineage may join, and nothing compared its packs with the ledger.

**Fix.** In a rebuilt cell a starting store reads the tables of its packs that no recovery has seen. If one has a further checkpoint or an unknown tombstone, the store logs it, stays unready
and notes it in the ledger, and `kiteline recover` takes that as a reason to run. The store works meanwhile. The cell does not recover by itself, because that ends all live rooms.

**Cost.** None for a store that the recovery read.

**Test.** `TestStoresThatTurnUpAfterARecoveryAskForAnother` in `e2e`.

**Role.** Store.
