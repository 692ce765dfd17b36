# One idempotency key opened rooms in two cells

**Found by** the audit, and a tester of control.

**How it showed.** A repeat got 201 and another id: when one control node of two healthy cells was cut off for a second; while the room's cell was unreachable, or had
its stores down; after that cell was removed; and for 40 of 200 keys after a service had doubled.

**Cause.** Only the room's own cell knew of a key, and a try took its silence for a no. The cells that it looked in changed with the membership.

**Fix.** The three oldest cells are registrars. A quorum of them must hold a key's plan before any cell is asked, and no cell of a plan is passed over. After a minute a plan becomes
a mark in the catalog, so the ledger does not grow. A marked key opens a room only if every cell says that it has none. Each cell's record keeps the sets of registrars under which it has had
rooms, and a quorum must meet them all, so no key is lost when cells are added. [docs/operations/cells.md](../../docs/operations/cells.md#one-key-one-room) has the cases.

**Two cells cannot both go on.** Neither can tell the other's death from a cut. If each opened a room for a new key while it could not hear the other, a key that is tried on both sides of a cut would open two.
So for each key at most one may, and we let the first cell do so for all. Splitting the keys between them would have stopped half of them at either's loss.

Keys were at first [not handed over](a-key-was-forgotten-with-its-cell.md) when the registrars changed.

**Cost.** Availability: a new key gets `unavailable` while the first of two cells is down, or two of three registrars. A key whose opening was under way when its cell died
waits for that cell. Our clients then ask another cell under a new key. A key that was refused for capacity is `unavailable` from its 50th second until its plan is swept, in 10 to 40 s.
Speed: three rounds between cells before an opening, where there was one; not measured. Each registrar's catalog gets a mark for every key of the service. Format: the registrars in the directory.

**Test.** `TestNoKeyOpensTwoRoomsWhateverHappensToTheCells` and the others in internal/control/federation/opening_test.go, e2e/opening_keys_test.go, and the audit's `cells-blip`.
`TestAKeyFindsItsRoomLongAfterAndWithMoreCells` used to accept a second room for a key whose cell is down, and now demands `unavailable`.

**Role.** Control.
