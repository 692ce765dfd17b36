# A restore of a backup from before a recovery left the cell down

**Found by** a tester of the clients and the runbooks.

**How it showed.** A backup was restored and recovered from, and then another. The second `recover` said that the nodes rejoin by themselves, and every node refused the ledger as having gone backward.

**Cause.** The new lineage was one above the stores', so both recoveries gave the same. The relays, mixers and edges had marks of the first. Other cells would likewise not have seen that this one had lost its keys.

**Fix.** A recovery takes the time in seconds as its lineage, if that is higher. So it is above those that the backup never knew. With a clock that is behind the last recovery, it is as before, and no worse.

**Cost.** Lineages are no longer small numbers.

**Test.** e2e `TestASecondRestoreBringsTheCellBack`.

**Role.** Ledger.
