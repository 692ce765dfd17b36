# `kiteline up` gave up with a full store, or with an added node that was off

**Found by** a tester of the operator's tools.

**How it showed.** It exited after 90 s and wrote no `cluster.json`, so nobody could delete a recording to make space.

**Cause.** It waited for `/readyz` of every store, for every node in the ledger to be up, and for its demo room to be admitted.

**Fix.** It waits for its own nodes only, takes a store that has reported its disk, and runs on without a demo room that is refused.

**Cost.** None.

**Test.** e2e `TestUpStartsWithFullStoresAndWithoutANodeThatWasAddedByHand`.

**Role.** Operation.
