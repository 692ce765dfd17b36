# A rollback of under a second changed a feed's last parts

**Found by** a tester of the ledger.

**How it showed.** The control disks were copied, the next part was announced, and the cell lost power. Started on the copies, it served that part again with other bytes.

**Cause.** Stores stamp the ledger once a second, and before each change, but not before each part. So they vouched for a ledger that lacked the last commit, voided its pack, and a new mixer composed that number again.

**Fix.** Such a ledger looks just like one that stopped before the commit: a pack is saved, it proposes a head, and the ledger has no mark for it. So both are treated alike. Before a control node lifts any doubt, it
reads those packs from the stores that have vouched, or from S3. Each room's head moves to the last proposal of the last epoch that continues it, and whose packs are all there. A pack with one copy first gets a second.
The ledger is served only then, so no playlist is ever shorter than before, and no store has voided anything.

- A proposal holds no part that an exit should refuse, so it is safe to commit one that never was.
- A commit that the ledger did refuse must not be finished, or a mixer that lives on would find its backlog continuing nothing. So a proposal carries its commit's fence, and the commit asks for no more. It also carries the cursors.
- A mixer whose head has been moved on by its own parts takes them as committed. It cannot disown a pack that was finished for it.
- An etcd of the operator's has no cold start that we see. But a restore breaks every connection, so a node that has had to connect again since its last write raises the doubt, unless another has stayed.

We weighed two other designs. Evidence in the stores before each announcement puts a second write to the ledger and a second sync into every part's way, and a slow ledger already misses its 3 s.
A successor that adopts the packs comes too late: the edges serve the shorter head meanwhile, and the stores void the packs after 5 s.

**Cost.** A cold start also lists each store's shelves and reads the last packs. A store that vouches and then falls silent holds it up for 5 s. On S3 that is a listing for each process that has ever written, and control nodes need the right to list.
A pack whose parts were cleared after it was sealed is packed again if an exit follows. A proposal is larger by its cursors. After a restart of all of an operator's etcd, the cell waits for the stores, as it does with its own.

**Test.** `TestARollbackOfAMomentChangesNoPart`, the same `OnS3`, and `TestAnEtcdOfTheOperatorsIsInDoubtAfterEvenAQuickRestart` in `e2e`, and `unfinished_test.go` in the recovery.

**Role.** Ledger.
