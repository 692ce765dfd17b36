# What does a cell pay for its past?

## The rules

- **A list** follows a second tree in the catalog, the timeline, which is keyed by a room's end.
- **A deletion** visits only the shelves that hold the room. A store reads each pack's table once, into a summary for its shelf, which it saves
  with the packs. An index in memory leads from a room to its shelves. A store learns which rooms were deleted from the ledger's heads, and
  from the difference between the catalog that it last saw and the present one.
- **A void pack's key** leaves the ledger once the pack is collected. A commit is fenced by its writer's count of settled packs.

## The problem

A cell with no fault got slower with each room that it had held. From the code:

| | what grew |
|---|---|
| The list | The catalog is keyed by a hash, so each of the oldest recordings cost about three reads, one after another. There was no second page. |
| A deletion | It changed one revision, which did not say what was deleted. Each store then listed every shelf, and looked up every room that it held. On S3 every store did all of that. |
| The ledger | A room that ends while its mixer has a pack under way can leave a void pack, and so a key for good. |
| The scrubber | It was paced by bytes, and each room has a pack of about 100 bytes. With enough of those it never slept. |
| The audit | Each second it went over every shelf there had ever been, to find the few that had changed. |

## Lists

| option, on paper | why not |
|---|---|
| Read the old search in parallel | A slot has only the earliest end behind it, so page n must still pass all before it. |
| A sorted copy in each control node | It is read whole at each start, and held in memory. |
| **A timeline** | Chosen. It is the same tree with another key. Rooms end in order, so an amendment mostly rewrites its right edge. |

The most reads for a page of 1,000, with nothing cached: 1,363 among 2,000 recordings, 1,401 among 20,000 and 1,433 among 200,000.
The timeline's root follows the root page in the same entry, so the ledger still holds one Ref. A store adds a timeline to an older
catalog within half a minute of its start. Until then a list reads every page.

Live rooms come last, in the order of their keys. If they were ordered by their last part, they would keep overtaking the cursor, and paging would never end.

## Deletions

| option, on paper | why not |
|---|---|
| Follow the recording's own index | It misses refused parts, checkpoints, and what an old disk holds. |
| Search the shelves of the room's lifetime | Addenda and catalog entries are saved at any time after it. |
| An index from rooms to packs in the catalog | No store has every pack, and the packs that were never committed differ from disk to disk. |
| **Each store's own index, from the tables** | Chosen. It needs nothing of a pack but its labels, so it serves every format. |

`BenchmarkHistory` has three real stores. Each room is in twelve small packs. The figures are the CPU of all three, one run each, on three
cores of an EPYC that ran other tests meanwhile.

| | 2,000 | 20,000 | 200,000 |
|---|---|---|---|
| A deletion, first version | 99 ms | 168 ms | 860 ms |
| A deletion | 94 ms | 99 ms | 115 ms |
| A start with no summaries | 0.69 s | 4.2 s | 88 s |
| A start with summaries, first version | 0.39 s | 3.1 s | 66 s |
| A start with summaries | 0.42 s | 2.7 s | 26 s |
| A store's index, for each recording | 162 B | 143 B | 127 B |

**A wrong guess.** The test that counts reads was flat for the first version too, and the benchmark was not. Each visit put all of a summary's
rooms in a map, and compared them with the index. A mixer's shelf has a few hundred, but a shelf of the catalog's own packs had all 200,000.
Now the rows are sorted, a visit is told which rooms to drop, and a summary is compared with the index only if its checksum is new. The rest of
the growth is the reading and writing of that one summary, of 4 MB, which a shelf's 1,024 packs bound.

Saved summaries at first gained little, since a start was mostly lookups in the catalog, of two pages for each room. They are now gathered and
sorted, so that each page is read about once.

A summary is only a cache. One that is damaged, or from before a recovery, is ignored. If an old file is copied over a pack, the scrubber finds a room in it
that the index lacks. If a bucket goes back, the audit has every table read again.

## On S3

A cell of 4,000 standard rooms saves 408 MB a second, in 150 packs if it has 15 mixers. Each store erased at 64 MiB/s, all stores did the same
work, and each read a pack whole even to delete it. Now the stores divide the shelves by rendezvous hashing, and a pack whose rooms are all
deleted is judged by its table. `BenchmarkErasingOnS3` is one store and a bucket in memory on the same three cores, at 100 ms a request. It covers the
first reading, the erasing and both later looks.

| packs of 2.7 MB | a second |
|---|---|
| deleted | 320, 326, 324 |
| rewritten, 48 at once and 512 MiB/s, beside other tests | 127 |
| rewritten, 64 at once and 768 MiB/s | 150, 137, 149 |

So one store has no slack if every pack must be rewritten, and a full cell needs two. That two do twice as much is inferred from their sharing no work;
it was not measured, and nor was a real service. Recordings that are deleted one by one could have a pack rewritten once for each
of its rooms. But a visit erases all that has been deleted by then, so a store that falls behind does less work for each deletion.

The price is one GET of 8 KB for each pack, and about one listing a second for each writer, now also in a cell that deletes nothing.

## Void packs

A void key did two jobs. It fenced a late commit, for ever. And it told a store not to want the pack.

| option, on paper | why not |
|---|---|
| Fold the keys into ranges in one value | There are fewer keys, and the bytes still grow. |
| Drop a key after some time | A mixer may be paused for longer. |
| **Fence by the settled count, and replace the pack** | Chosen. |

Every void pack is settled, so a commit now needs its pack to be unsettled. The count is padded with spaces, which leaves it JSON, and lets etcd
compare it as bytes. A commit that is repeated after its pack was settled reads the heads to learn whether an earlier try got through. Each store
then marks the pack as emptied, as it does one whose rooms are all deleted, and the key goes once all stores that are up have. S3 already had such a record.

## On a running cell

Twelve processes on three cores opened and ended thin rooms, which then moved to the catalog. 200,000 were not run this way.

| rooms | keys in the ledger, from 29 | void packs | a page of 1,000 | the stores' CPU in the 6 s around a deletion |
|---|---|---|---|---|
| 2,000 | 45 | 0 | 0.13 s | 0.8 and 0.9 s |
| 30,000 | 50 | 462 | 0.18 s | 0.9 s, twice |

With no deletion those 6 s took 0.74 s among 2,000 recordings, and 0.44 s in the empty cell. The scrubber is the largest chore. A run of 2,000 beside other tests
gave 0.46 s for the page, and 1.2 and 1.1 s around a deletion.

## What still grows

- The ledger has a key for each writer, so it grows with restarts, though not with rooms. The stores read those keys each second.
- A store's index, and the work after its start, follow the recordings that it holds. Old deletions wait for that work, and feeds do not.
- Replaced pages of the catalog, and tombstones, are never erased.
