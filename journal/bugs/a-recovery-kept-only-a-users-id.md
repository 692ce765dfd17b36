# A recovery kept only the id of a recent track's user

**Found by** reading. It was a known issue.

**How it showed.** If the ledger was lost before a room had moved to the catalog, its tracks listed users with no name and no metadata.

**Cause.** Only the ledger had the list of participants until then.

**Fix.** The news that a mixer saves with its parts has the seated users' ids and names. A mixer never sees metadata, so the control node that made a join saves that within a second, and tries for a minute.
Making the join wait for it would add a round of the stores to each, and a pack to each batch of joins.

**Cost.** About 50 bytes for each seated user in each piece of news. Up to one small pack a second for each control node, while users with metadata join. Metadata is still lost if that node dies first and the ledger is lost too.

**Test.** `TestALiveRoomsTrackKeepsItsUserThroughARecovery` in recovery, and `TestASeatedUsersMetadataReachesTheStoresThoughTheyWereDownAtTheJoin` in control.

**Role.** Store.
