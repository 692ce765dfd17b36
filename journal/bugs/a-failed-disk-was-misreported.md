# A failed disk was misreported, kept a store down, and slowed a recovery

**Found by** an independent test of the operator's tools. The cases ran on ext4 loop devices, with `fsfreeze` and `mount -o remount,abort`.

| how it showed | cause | fix |
|---|---|---|
| A read-only store was listed as `ok`. | Its heartbeat told only of space. | It also tells whether the superblock's save fails or hangs. That is listed as `full`, as a relay's is, and so it pages. |
| It could not restart. | Opening syncs the folders, and deletes unfinished packs. | Those steps ignore `EROFS`, and no other error. |
| A mixer whose disk hung was "unable to write to the ledger". | The next renewal waits for the last one's save. | `/readyz` names the disk while a save is under way. |
| `recover` took 113 s for eight packs. | Each new pack waited for the hung store. | A store that has failed a write is asked again only for a quorum. The case now takes 53 s, with one timed-out write and the wait for that store to rejoin. |

Setting `DiskFull` was weighed. With three stores, one bad disk would then refuse every new room, which a dead store does not.

**No bug:** a relay whose disk hangs seemed to outlast `--drain-timeout`. With 2 s it had printed its error and exited within 3 s. The kernel kept two threads in their writes until the disk returned. A relay that is writing its log waits up to 4 s more for that.

**Cost.** A field in the heartbeat. A store that fails one write of a recovery gets the later packs from its audit.

**Test.** `go test ./internal/node ./internal/store/disk ./internal/recording/recovery -run 'DiskHangsOrFails|GoneReadOnly|HungStore'`. The listing itself was checked only by hand.

**Role.** Store.
