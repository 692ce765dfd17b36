# Two recovered cells never met again

**Found by** a tester of the runbooks.

**How it showed.** Both cells of a service lost their ledgers, and were recovered one after the other. The first then listed the second as having no control node, for good.

**Cause.** A recovery recalls no addresses of the cell's own. The second cell answered an exchange before its nodes had registered, and its empty record won a tie against the first's recalled one.

**Fix.** A cell exchanges nothing until its record has addresses.

**Cost.** None measured.

**Test.** `TestTwoRecoveredCellsKeepEachOthersAddresses` in `internal/control/federation`.

**Role.** Control.
