# A deleted recording stayed on a store that was absent from a recovery

**Found by** a tester of the runbooks.

**How it showed.** A mixer had saved parts to one store alone, and a recovery ran without that store. It came back, and the recording was deleted. Eight packs on it still held the room's parts.

**Cause.** The eraser went through the writers in the ledger, and the recovery had not seen that one.

**Fix.** A store in a recovered cell already lists its shelves once at its start. The eraser now also visits those to which no writer leads. It still takes out only the rooms whose deletion is on record.

**Cost.** Those shelves' tables are read once more.

**Test.** `TestADeletedRecordingLeavesThePacksThatNoRecoveryFound` in `internal/store`.

**Role.** Store.
