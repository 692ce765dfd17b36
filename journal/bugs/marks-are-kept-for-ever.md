# The ledger kept a mark for each start of a node

Since format 6 [timelines](../stamps.md#timelines) replace the fix below, and `TestRebootsAndNewFoldersAddNoKeys` is the test.

**Found by** a reading of the ledger's code.

**How it showed.** Twenty starts of one node left twenty keys under `marks/`, and a node that crashed every 10 s added 8,640 a day.

**Cause.** A stamp proves that a ledger is no old copy by naming a key that only its own process wrote, and an old disk may name any of them.

**Fix.** A process takes over its folder's key if both of these hold, and otherwise makes a new one as before.

1. *All who have written that key are dead.* The stamp names the lock that they held: the kernel's boot, and the folder's device and inode. The new process holds the same lock. One on a copy of the folder does not.
2. *The ledger has not been in doubt since the key was last written.* A ledger can lack a write only after a cold start, and each of those ends in the lifting of a doubt. So in a copy that lacks some of a key's writes,
   no new process renews that key. Nor does the one that runs, which is the key's last writer, and whose fence sees what is lacking.

A key is thus added for each reboot, new folder or cold start that a node meets, and none for a crash. No key is deleted, and the fence is as it was. No attempt was made on the keys that are left. These designs were rejected on paper:

| design | what goes wrong |
|---|---|
| Keep each node's last marks, and refuse a disk that names an older one. | A node whose disk is full cannot save its stamp, so a crash loop would lock it out. An old disk would object to a sound ledger, where it now catches up. |
| Keep them, and accept a disk whose mark is older than all that were deleted. | A restored ledger reaches those revisions too. It would then be obeyed by a store that holds what it lacks. |
| Let any process go on with its folder's key. | Two processes from copies of one folder share the key. The one that a restored ledger satisfies renews it past the other's stamp. |
| Name each stretch between two cold starts, record the revision at which it ended, and put the name in stamps. | This is exact, and costs one key for each cold start. But every transaction must compare the name, a paused process must survive the loss of its key, and the marks of formats 2 and 3 must stay. |

**Cost.** Format: the name of the lock, in a folder's stamp. A mixer's run that has saved a pack still leaves its writer's key, as the packs need.

**Test.** `TestRestartsOfANodeLeaveFewKeys` and `TestAnOldFolderRenewsNoMarkInARestoredLedger` in `internal/ledger`, and `TestOnlyAProcessInTheSameFolderIsASuccessor` in `internal/node`.
`TestRebootsOfANodeLeaveFewKeys` is expected to fail.

**Role.** Ledger.
