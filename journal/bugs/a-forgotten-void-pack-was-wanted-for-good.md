# A forgotten void pack was wanted for good

**Found by** [the audit](../audits/README.md), in `disks` and `cold`.

**How it showed.** After the stores' disks had been wiped or rolled back in turn, all three logged "no store has a sound copy" of one pack every 10 s, and `kiteline_store_wanting_packs` never came back to 0. Every recording was whole.

**Cause.** The ledger [forgets a void pack](../cost-of-history.md) once each store has noted there that it holds an empty one in its place. A note outlived the disk that it spoke of, so the pack came to count as kept with no copy anywhere.

**Fix.** A note from before a store's present run counts for nothing, so the store empties those packs again.

**Cost.** One more sync for each shelf with a void pack, after a restart.

**Left.** A store that was down or wiped just as a pack was forgotten gets its empty one only at the next audit of that shelf. The other two have theirs.

**Test.** `TestAStoreEmptiesAVoidPackAgainAfterItHasLostItsDisk`.

**Role.** Store.
