# The ledger keeps a mark for each start of a node

**Found by** a reading of the ledger's code.

**How it shows.** Twenty starts of one node leave twenty keys under `marks/`. Nothing deletes them.

**Cause.** A stamp proves that a ledger is no old copy by naming a key that only its own process wrote, and an old disk may name any of them.

**Not fixed.** We weighed four designs, and built none. The first three trade the leak for a worse bug.

| design | what goes wrong |
|---|---|
| Keep each node's last marks, and refuse a disk that names an older one. | A node whose disk is full cannot save its stamp, so a crash loop would lock it out. An old disk would object to a sound ledger, where it now catches up. |
| Keep them, and accept a disk whose mark is older than all that were deleted. | A restored ledger reaches those revisions too. It would then be obeyed by a store that holds what it lacks. |
| Let a process go on with its folder's key. | Two processes from copies of one folder share the key. The one that a restored ledger satisfies renews it past the other's stamp. |
| Name each stretch between two cold starts, record the revision at which it ended, and put the name in stamps. | This is exact, and costs one key for each cold start. But every transaction must compare the name, a paused process must survive the loss of its key, and the marks of formats 2 and 3 must stay. |

The last is the way to go. It changes the fence of every transaction, which we did not want to do without a full round of the fault tests.

**Test.** `TestRestartsOfANodeLeaveFewKeys` in `internal/ledger`, which is expected to fail.
