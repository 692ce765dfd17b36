# A relay's drain does not end beside an unreadable block

This bug is open.

**Found by** [a reading of the admitted faults](../admitted-faults.md).

**How it showed.** While each read of a file of the packet log fails, its blocks stay owed, and a drain waits for them. A block that is damaged or missing is given up, and holds nothing up.

**Cause.** The error may pass, and the block may be the only copy of some speech. A drain that ends says that all is saved.

| option | verdict |
|---|---|
| Give the block up after some time. | Rejected. The test shows that the speech is handed in once the disk is mended. |
| Take the block from the room's other relay. | Not built. That relay lets its copy go once the feed has passed it, and nothing tells this one that the copy was handed in. |

**Test.** `TestADrainEndsBesideAnUnreadableBlock` is expected to fail.

**Role.** Relay.
