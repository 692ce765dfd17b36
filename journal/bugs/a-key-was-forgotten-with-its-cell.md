# A key was forgotten with the cell that knew it

**Found by** a review of [the registrars](one-key-opened-rooms-in-two-cells.md).

**How it showed.** In unit tests, a repeated key opened a second room after the removal of a cell that had opened the first while it was alone, or of the first of two cells.
Two tries at once could also open two rooms as a cell met its first other. And new keys needed a service's first cell for good, if that had had rooms before there were three.

**Cause.** Keys stayed with the cells that had recorded them, and a registry whose cells were all gone counted as having none.

**Fix.** Each set of registrars, in one era, is a *registry*, which never returns once it is replaced. A key is new only if, for every registry, cells that know all its keys say so.
If there are no such cells among the members, the answer is `unavailable`.

- The current registrars copy the keys of the earlier registries into their catalogs. Any one of them then answers for those. A cell lists its keys only once its ledger has the
  registry as replaced, and counts a plan only if its ledger still has the caller's membership after the write. So no key comes after the copy.
- A lone cell knows a key only by its room's id, so all ids are copied, with the salts that made them. A copied mark has a prefix of its own. With the room's own key, it would delete that
  recording on its way back.
- A draining cell goes to the back of the registrars, so the first of two hands over before it is removed. The removal waits for that.
- A cell that was removed by force hands over if it runs again. Only `kiteline cell forget` lets the service go on without its keys.
  A second tester of the cells found that it did not if it had been recovered, since a removed cell's record keeps the old lineage. It has lost its plans, so it
  counts for no quorum, but it hands over the ids of its rooms, with every other cell that may have some (`TestARemovedCellHandsItsKeysOverAfterARecovery`).
- A recovered cell counts for none of its earlier registries, and copies them again.
- An opening that was decided alone compares a key that the first meeting writes.

We did not keep the copies in the ledger, since a busy service has tens of millions of keys a year. Nor does a lone cell leave marks, which would cost every single cell a write for each opening.

**Cost.** Availability: after the forced removal of the first of two cells, or of two registrars, keys are `unavailable` until that cell runs or is forgotten. So they are after the recovery of a cell whose others
have all been removed, and in a service that is upgraded after such a removal, or after any under format 2. While the first of two cells is draining, the second is the one that new keys need.
Speed: one more read of the ledger in each lookup, and after a handover a read of the catalog for the key's mark and two for each salt. Each drain of a registrar, and each removal or recovery, has the registrars read
another's whole catalog, and adds an entry to every cell's record. None of that was measured. Format: eras, holdings and salts in the directory, and copied marks in the catalog.

**Test.** `TestAKeyOutlivesTheCellThatKnewIt`, `TestAKeyThatTheSecondCellMissedOutlivesTheFirst`, `TestNewKeysOpenRoomsWithoutTheFirstCell` and those of internal/control/federation/handover_test.go;
`TestAnOpeningThatWasDecidedAloneDoesNotOutlastAMeeting`; and `TestKeysOutliveTheFirstCell` and the two after it in `e2e`.

**Role.** Control.
