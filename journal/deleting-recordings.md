# How is one room deleted from packs that hold a hundred?

**The rule.** A deletion replaces the room's head with a record of the deletion. Each store then rewrites the packs that held the room, with zeros in place of its bytes, so that the other rooms' offsets stay.

## The problem

A deleted recording must really leave the disks. Its parts lie in thousands of immutable packs, between those of other
rooms whose Refs must go on working. The options were weighed on paper.

| | why not |
|---|---|
| Encrypt each room, and delete its key | Another pass over every byte on the mixer's core, and no space comes back. |
| Copy the living parts into new packs | Every Ref to them changes, in index pages that are immutable too. |
| Follow the room's index, and punch holes | It misses parts that were refused but lie in a kept pack, and a disk that comes back old. A pack could no longer be verified by itself. |
| A tombstone for each room | With a retention, the ledger would keep a key for every room there ever was. |

## What we do

Deleting is replacing the head, which may be [in the catalog](catalog.md) by then, by a record of the deletion. At first a store erased any room
that had no head, [which was a mistake](recovery.md). A store reads
its packs' own tables, asks the ledger which of the rooms in them were deleted, and rewrites each pack with zeros and a blank
label in place of what is gone. Offsets hold, the pack still verifies, and the rename is atomic. On a disk the zeros become
holes. The same code runs on S3.

This made us change `Claim`, which used to create a head that it did not find. A mixer waking from a long pause would have
brought a deleted room back.

## What it costs

Calculated: a mixer with 267 rooms puts about 53 in a pack, so deleting one room rewrites about 53 times its own size. A
retention therefore deletes in batches, at the same moments on every store. A store finds a room's packs by [an index](cost-of-history.md).
