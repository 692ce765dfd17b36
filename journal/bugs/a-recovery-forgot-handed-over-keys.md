# A recovery forgot the keys that had been handed over

**Found by** a tester of the cells.

**How it showed.** The first of two cells handed its keys over and was removed. The second lost its ledger and was recovered. Every key was then `unavailable`, also with the first cell running again.
After `kiteline cell forget`, one of the first cell's keys opened a second room, though its mark was in the catalog.

**Cause.** A recalled directory copied no keys until it had met another member, and there was none. It lacked the removed cell's addresses. It also lacked that cell's salts, without which no copied mark was looked for.

**Fix.** A recalled cell with no other member copies keys. Stamps keep the addresses of removed cells, if all fit. The salts are saved in the packs of the marks, where a recovery finds them. The mark of a key's plan, which needs no salt, is always looked for.

**Cost.** One more read of the catalog in a lookup. Format: more in a stamp, and one more kind of entry.

**Test.** `TestHandedOverKeysOutliveARecovery` in `e2e`.

**Role.** Control.
