# A list of bans that a rollback had undone voided a later ban

**Found by** reading, and reproduced in a unit test.

**How it showed.** A mixer saves a private room's bans as of a change that no store has witnessed. A restore of the control disks undoes that change, and an acknowledged ban gets its version. If the ledger is then lost, the recovered recording lacks that ban.

**Cause.** The list claimed to have every ban up to its own version.

**Fix.** It claims that only up to the version before its last unban, or before the room's history. It voids bans for no other purpose than to mend a missed unban.
A list that lifted nothing would close the hole entirely, but a user whose unban was never saved by itself would then stay banned.

**Cost.** None. What is left takes two undone changes, of which the later is an unban, and no further change of the bans before the ledger is lost.

**Test.** `TestAListOfBansThatARollbackUndidVoidsNoLaterBan` in room.

## The rest of it

**Cause.** A mixer saves what it sees, and never learns whether the stores have witnessed that. So nothing that it saves may outrank another version.
The host had the same fault, and needed no undone hand-over: any two undone changes gave the tracks back to the host before an acknowledged one.

**Fix.** A mixer's list only adds bans, and its news names no host. Each control node saves the whole list after an unban, and the host after a hand-over, whichever node took the request.
It reads the room, waits for the witnesses, and saves if the timeline is still the same. A node that starts does so for each room that may have had such a change.

| option | why not |
|---|---|
| Name each lifted ban by its user and version | A host who repeats an undone ban gets the same pair. |
| Let a list void only the bans of its own timeline | Any plain restart would end the mending of older bans. |

**Cost.** Each control node makes a read, a round of the witnesses and a small write for each unban in a private room and each hand-over. No format changes, and what older mixers have saved is read as before.

**Test.** `TestTwoChangesThatARollbackUndidVoidNoLaterBan` and `TestAHostThatAMixerSavedOutranksNoHandOverAfterARollback` in room, and `TestAnotherNodesUnbanAndHandOverAreSavedOnceNoRollbackCanUndoThem` in control.

**Role.** Control.
