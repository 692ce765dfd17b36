# An empty air log was taken for a lost one

**Found by** [an independent test of the verdicts at mixers and stores](../audits/verdicts-at-mixers-and-stores.md).

**How it showed.** After the end of a room in which nobody had been on air, a store quarantined all that a cut-off relay handed in unverified.

**Cause.** An ended room's log counts as whole only if the ledger has an entry of it. Such a room had none, and its head got no log as it moved to the catalog.

**Fix.** A room's end always writes an entry, and the catalog keeps a whole log even if it is empty. Rooms that an earlier build ended are judged as before.

**Cost.** One small key at the end of a room in which nobody is on air then, and some bytes of the catalog's pack for a room in which nobody ever was.

**Test.** `TestNothingIsQuarantinedInARoomWhereNobodyWasEverOnAir`.

**Role.** Store.
