# Full disks

**The rule.** Stores and control nodes each own a reserve of real files, in bytes and inodes, and spend it only on what gets them out
of trouble. Deleting a recording needs the room's end and nothing from its mixer. Admission closes when fewer than three
stores, or less than a majority of the control nodes, have space above a floor.

## The problem

We ran the build at 108a10a with each node's folder on a small tmpfs, and filled those.

| filled | what happened |
|---|---|
| the stores' bytes | 45 s after the room's end its playlist had not ended, and deleting said "the room is live, or is still saving its last segment" |
| the stores' inodes | the same, and a new room was admitted |
| the control disks, across a cold start | two of three intact logs were called damaged; 15 s after the space was back, no node was ready |

A deletion waited for the room's retirement, that for the feed's end, and that for a pack. A failed founding condemned its log whatever the error.

## Stores

- **A margin or a reserve.** `--keep-free` was only a margin, which any other program can take. The reserve is files. A write that fails for lack of space
  releases as much as it needs, and the rest is taken back at once. We did not try erasing in place, which needs no space: a power loss
  in the middle would leave all three copies of a shared pack failing their checksums.
- **Erasing** used to write the whole pack and then punch holes. It now skips the holes, so it needs space only for what survives.
- **Inodes.** An emptied pack was a file of 28 bytes, because the audit restores any kept pack that is missing. Marking it in the ledger would make
  the ledger grow with time, and a hard link costs an inode on tmpfs. So each shelf has one file of marks. A mark is a checksum of the pack's name, so rot cannot
  make a live pack look empty.
- **Ending.** Control closes an ended room's feed with one ledger write, after 10 s and only while the stores say that they are full. An outage never does
  that, since the mixer's backlog can still be saved after one.
- **Parts that arrive after their deletion** are new: a held mixer saves them once there is space. The eraser now also reads the tables of packs as they are settled.

## Control

etcd preallocates two WAL files, of 64 MB by default. At 16 MB a member can start in about 50 MB, which is cheap enough to hold twice: once to keep
running and once to start again. With a single reserve, whatever filled the disk would take the released space, and the next start would have none. We have not measured
what the four times as frequent WAL cuts cost a large cell.

## What went wrong on the way

- We expected a running etcd to be safe for a while, with its WAL preallocated. Two members died within a moment of the fill, before the 250 ms poll had
  released a reserve: bbolt's file is sparse, so any commit may need a block. The member now allocates those blocks itself, and restarts its process if a write fails anyway.
- We then tried to count the database by its blocks and copy it sparsely, to keep the reserves small. On tmpfs one member's file took its full 16 MB all the same, so we went back to its length.
- Admission sometimes stayed closed after the space was back, in 3 of 12 runs. The planner waits until its mirror shows its last write, and closing a feed writes only a head, which no
  mirror shows. So one control node's planner stood still. The test now asks every control node.

The tests are in `e2e/full_test.go`. They run on tmpfs, and passed once on ext4 images too.
