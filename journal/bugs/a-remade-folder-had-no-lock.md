# A store that made its folder again had no lock on it

**Found by** an independent test of the operator's tools.

**How it showed.** A running store's folder was moved aside, and a second store was started on the same `--dir`. Both ran. With the other two stores dead, six segments were announced from that one folder.

**Cause.** [A wiped store makes its folder anew](a-wiped-store-said-it-was-whole.md), and the `flock` stayed on the old inode.

**Fix.** Before it acknowledges a pack, and in each audit, a store compares the folder at its path with the one that it has locked, and locks a new one. If another process was first, the store exits with an error.

**Options.** Locking only in the audit leaves the time until the next one, which is hours in a refill. A lock on `packs` would stop the second store only after it had written its superblock there.

**Cost.** One `stat` for each pack, beside its two syncs.

**Test.** `TestAFolderThatIsMadeAgainHasOneUser` in internal/node, and `TestAStoreThatHasLostItsFolderCountsForNoCopy` in internal/store.

**Role.** Store.
