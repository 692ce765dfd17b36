# A key that had got no room was called reused

**Found by** a tester of the runbooks, in what [an earlier fix](a-new-key-was-called-reused.md) left.

**How it showed.** In a service that had ever removed a cell, a new key that got no room within a minute, as in an outage or at capacity, was `key_reused` for good.

**Cause.** Its plan became a mark, which said neither when nor where it was tried. So it might have stood for a room in the removed cell.

**Fix.** A mark's name has the number of removals that its plan has outlasted: all that the directory has as the plan is forgotten, or none if one of its cells has left. Marks of older formats count none.
A lookup tries each number up to its own. A key whose marks all count every removal is looked for in the members, and opens a room if none has one.
A member hands its marks only to a cell that knows of as many removals. To name a plan's cells instead would take up to six entries of the catalog for each key, and this takes one.

A key that was tried before a removal is still `key_reused`, with the reason that its room may have been in that cell. Nobody can ask a lost cell, and a registrar does not learn what became of a plan.

**Cost.** Speed: a lookup reads the ledger and the catalog twice more for each removal that the service has ever had, which was not measured. Format 5: those names, and the count in a handover.

**Test.** `TestAKeyThatGotNoRoomForAMinuteIsNotReused` and the two after it.

**Role.** Control.
