# Builds that misread each other had the same format

**Found by** a tester of the ledger.

**How it showed.** A rolling upgrade within format 2 saved segments with no speakers, because a new mixer heard no old relay. And one `mic_off` through an upgraded control node killed both older ones.

**Cause.** The trunk's protocol and the list of a room's events had changed, and `format.Version` had not. The runbook also promised a rolling upgrade that no change of format allows.

**Fix.** The format is 3, and so is the oldest peer, so a mixed cell refuses at the handshake and says why. The first control node marks an older ledger with its format,
and each node then marks its own disk, so an older binary refuses both.

**Cost.** All nodes stop for this upgrade, and there is no way back but a backup.

**Test.** `TestAControlNodeMarksAnOlderLedgerWithItsFormat`. `TestWhatFormat2StoredIsServedUnchanged` follows the new runbook, with the folders
of a cell that ed7698c ran: a live room with its seats, keys and tokens, and recordings that had ended, reached the catalog, or been deleted.
`TestNoFormatChangesWithoutItsVersion` keeps a hash of each declaration that makes a stored or sent format, and fails until whoever changes one has raised the version or recorded the change.

**Role.** Operation.
