# The compose file lost the stand-ins' folders

The stand-ins went with format 6: [only the stores witness](../only-the-stores-witness.md).

**Found by** a review of the stand-ins.

**How it showed.** Its relays and edges had no volumes. They are three of its five [stand-ins](a-rollback-in-an-outage-undid-a-kick.md), so after `docker compose down` or a new image the cell would have waited for `kiteline recover --vouch`.
That was read, and not run: we have no Docker engine. The systemd unit and `kiteline up` give every node a lasting folder.

**Cause.** The file is older than the stand-ins.

**Fix.** Every node has a volume, and the documents say that it needs one.

**Cost.** None.

**Test.** `TestEveryNodeOfTheComposeFileKeepsItsFolder` in `cmd/kiteline`.

**Role.** Operation.
