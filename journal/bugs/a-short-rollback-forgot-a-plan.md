# A short rollback made a registrar forget a key

**Found by** a tester of the cells.

**How it showed.** The first cell's control disks were copied, a key opened a room in the second, and both lost power. On the copies, with the second still down, the key opened another room.
An acknowledged `kiteline cell drain` was undone in the same way.

**Cause.** Only the changes of a cell's own rooms waited for [witnesses](a-short-rollback-undid-a-kick.md). A registrar's plan and the directory did not.

**Fix.** A registrar gives out a plan, a cell claims to hold handed-over keys, and the operator's changes of the directory are acknowledged, only once they are witnessed.

**Cost.** Speed: an opening with a key waits for one or two more rounds of stamps, which was not measured. Availability: a cell with neither stores nor stand-ins is no registrar, and answers those commands with `unavailable`.

**Test.** `TestNoPlanAndNoHandoverCountsBeforeItIsWitnessed` and `TestADrainIsNotAcknowledgedBeforeItIsWitnessed` in `internal/control/federation`.

**Role.** Control.
