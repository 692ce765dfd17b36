# Where does a head go when its room has ended?

**The rule.** An ended room's head leaves the ledger for a tree of pages in the stores' packs, and the ledger holds only that tree's root.

## The problem

A head is the only way into a recording, so it stayed in etcd until the recording was deleted. That is about 400 bytes a room,
for ever: a cell that ends a million rooms a week would fill etcd's 2 GB in about a month. The ledger's size should follow the
number of live rooms.

More rested on a head than serving it. The stores erase the bytes of any room that has none. Control tells an ended room from
an unknown one by it, and it keeps an old idempotency key from opening a recording's room again, over the recording.

## Options

These were weighed on paper.

| | why not |
|---|---|
| An object in the bucket, named after the room | Only the ledger says what exists. A store that came back empty would answer "no such room", and the others would erase it. Repair, and deletion from a disk that comes back old, would have to be built a second time. |
| A small key for each room, pointing at its head in a pack | A quarter of the size, and still for ever. |
| A fixed number of pages, with a key for each | At a million rooms, each one that ends rewrites 400 KB. |
| Sorted runs that are merged | Deletions wait for a merge, and the runs that were replaced are large enough to need collecting. |

## What we do

The heads move to a tree, keyed by a hash of the room's id, with sixteen slots to a page. Pages ride in packs and are never
changed, and the ledger holds the root. Twice a minute one store writes the pages that change, and then, in one transaction,
replaces the root, deletes the heads and marks the pack as kept. It compares the old root, every head, and that the pack is not
void. That is a mixer's commit over again, so settling, copying, scrubbing and S3 needed no change.

- **Nothing is missed in passing.** A reader asks for the head first, and for the root second.
- **An error is never "no such room".** An edge that cannot read a page answers 503, and a store erases nothing.
- **Deleting needs no store.** It puts an empty head in the ledger, which overrules the catalog until its own turn to move.
- **A key cannot open a room twice.** Control looks in the catalog that it last saw, and the opening compares that root. If
  there is a newer one, it looks again: 14 times in a run of 150 s. The desk itself never waits for a store.
- **A deleted recording leaves a mark.** At first it left nothing, and [the audit](audit.md) opened its room again with the old key, under the old id.
- **Pages hold no room's name**, since those that were replaced stay on the disks. A test wants a deleted room's name gone.
- **A retention reads only what it deletes.** Each slot has the earliest end of all that is behind it.

[`catalog.yaml`](../scenarios/extra/catalog.yaml) ends a few hundred rooms while the stores are paused, wiped, rewound, rotted and cut from
their power, and the leader is killed. It passed its one run, and so did [the soak](soak.md). On S3 the catalog has not been run.

## What it costs

Calculated: a page is 832 bytes, and a million rooms are five pages deep. So a room leaves at most 4 KB that is never erased,
where its feed took 100 KB a second. Control nodes now read packs, and on S3 need the right to. A store from before this change
would take a room in the catalog for deleted, so the two must not meet in one cell.
