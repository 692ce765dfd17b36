# A list of bans that a rollback had undone voided a later ban

**Found by** reading, and reproduced in a unit test.

**How it showed.** A mixer saves a private room's bans as of a change that no store has witnessed. A restore of the control disks undoes that change, and an acknowledged ban gets its version. If the ledger is then lost, the recovered recording lacks that ban.

**Cause.** The list claimed to have every ban up to its own version.

**Fix.** It claims that only up to the version before its last unban, or before the room's history. It voids bans for no other purpose than to mend a missed unban.
A list that lifted nothing would close the hole entirely, but a user whose unban was never saved by itself would then stay banned.

**Cost.** None. What is left takes two undone changes, of which the later is an unban, and no further change of the bans before the ledger is lost.

**Test.** `TestAListOfBansThatARollbackUndidVoidsNoLaterBan` in room.
