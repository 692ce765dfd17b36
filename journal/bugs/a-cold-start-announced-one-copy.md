# A cold start announced parts that were on one disk

**Found by** a tester of the runbooks.

**How it showed.** Two stores of three were full, so the feed held. The cell was restarted, and three more segments were announced. The third store then got a new disk, and they were gone.

**Cause.** A cold start [finishes the commits](a-short-rollback-changed-a-part.md) of saved packs, and first gives a pack with one copy a second. If no store took it, it went on all the same.

**Fix.** It does not. If every store has answered, the pack was never durable, so no lost commit has announced it, and it is left out. If a store is away, that may have the second copy, and the ledger may be a copy that lacks the commit.
Neither choice is then safe, so the cell waits, and says for what.

That first conclusion fails if the ledger lacks the commit and a full store has gone back too, so the cell now [waits in both cases](a-cold-start-dropped-a-part-of-an-old-disk.md).

`kiteline recover` had the same fault, and now copies such a pack too, among the stores that answer. At first it left out one that no store took, and a tester of the runbooks lost an announced part so, whose second disk had come back old and full.
It now refuses, and with `--force` uses the pack, which the audits then copy.

**Cost.** Availability: a cell that stopped with such a pack does not start until a second store has space or all have answered. That includes a cell of two stores, of which one is down. An empty folder under its name will do. A recovery with such a pack needs space or `--force`.

**Test.** `TestAPackThatCanGetNoSecondCopyIsNotAnnounced` and `TestARecoveryNeitherDropsNorAnnouncesAPackWithOneCopy` in `internal/recording/recovery`.

**Role.** Ledger.
