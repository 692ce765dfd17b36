# A cold start announced parts that were on one disk

**Found by** a tester of the runbooks.

**How it showed.** Two stores of three were full, so the feed held. The cell was restarted, and three more segments were announced. The third store then got a new disk, and they were gone.

**Cause.** A cold start [finishes the commits](a-short-rollback-changed-a-part.md) of saved packs, and first gives a pack with one copy a second. If no store took it, it went on all the same.

**Fix.** It does not. If every store has answered, the pack was never durable, so no lost commit has announced it, and it is left out. If a store is away, that may have the second copy, and the ledger may be a copy that lacks the commit.
Neither choice is then safe, so the cell waits, and says for what.

`kiteline recover` had the same fault, and now copies such a pack or leaves it out too. It does not wait for a store that is away, since it is the last resort: it then uses the pack, and the audits copy it.

**Cost.** Availability: a cell that stopped with such a pack does not start until a second store has space or all have answered. That includes a cell of two stores, of which one is down. An empty folder under its name will do.

**Test.** `TestAPackThatCanGetNoSecondCopyIsNotAnnounced` and `TestARecoveryAnnouncesNoPackThatCanGetNoSecondCopy` in `internal/recovery`.
