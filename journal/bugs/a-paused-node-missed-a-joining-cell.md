# A node that was paused while a cell joined answered as if alone

**Found by** a second tester of control.

**How it showed.** On waking it opened a second room for a key, listed no rooms, and said that there was no such cell.

**Cause.** It took its watch of the directory for current.

**Fix.** A lone cell's opening with a key, each list, and each denial of a room or a cell now read the directory from the ledger. An edge denies no id that names a cell which it does not know.

**Cost.** One more read of the ledger for each of those; not measured.

**Test.** `TestANodeThatWasPausedWhileACellJoinedDoesNotAnswerAlone`.

**Role.** Control.
