# How does an edge read heads through a commit log?

**The rule.** A poll asks only the ledger, and never waits for the stores. Each room is told as soon as its own head is known. A head that the stores do not give renews no lease.

## The problem

With [a commit log](commit-log.md), the ledger only lists directories. A head takes two more reads, both from the stores: a directory and a proposal. The first `Follower` made all three steps in one call, for all rooms.
In an edge's loop, one slow pack would then have held every poll, and so every room. A directory that cannot be read also leaves in doubt each room of its log that has no later proposal, which is most of them for half a second.

## The options

| | one pack hangs | every read takes 100 ms, as on S3 |
|---|---|---|
| One call for all rooms | All rooms wait for its timeout, and new viewers are refused. | 5 polls a second, in place of 25 |
| Give the stores one tick, and leave the rest to the next poll | The other rooms lose a tick. | Each poll lists a new directory that is not read yet, so no lease is ever renewed. |
| **Resolve each poll apart, from the latest directory back** | Only the rooms without a later proposal wait, each until its next part. | Polls overlap, and a part is later by the two reads. |

Only the last was built. A directory points into no later pack than its own, so a room is settled once it has a proposal as late as the next directory. That needs no index, and no timer.

A new viewer waits for the first read that began after the request and that gives the room's head. The room goes with every poll until then. The viewer is refused only once reads of that room have failed for a second.

## Late rooms

[A late room](late-rooms-at-the-edge.md) in an open log goes with every poll that other rooms need, which costs the ledger nothing. All the late rooms of a log share two watches, on its keys. A hint there begins a poll at the next tick.
Once the log is closed, each room watches its head key for the claim, as a room without a log does.

Reads of the ledger by an edge that has one room, in virtual time (`go test ./internal/edge -run LateRoomInALog -v`). The part was announced within 30 ms of its commit.

| late by | its log is silent | its log is closed, and another claims it | a room that is on time |
|---|---|---|---|
| 2.5 s | 6 | 8 | 8 |
| 5 s | 8 | 11 | 16 |
| 20 s | 23 | 26 | 56 |

**A log that commits other rooms hints many times a second.** So those polls have an allowance of two a second for each late room, which saves up 25. An edge that has nothing else to poll for may so make 25 more reads than usual in all,
and after that finds a lone late room's part up to half a second late. With 13 late rooms, or any that are on time, the allowance does not bind.

## What it costs

An edge reads the directory of almost every pack of each log in which it has a room: ten a second for a small mixer, and up to 50 for a full one, however few of its rooms are watched.
On S3 a part reaches its viewers later by two requests.

At first each head was a request of its own. That doubled an edge's requests to S3, which charges for each, and its exchanges with the stores.

- **On disks,** the reads of one pack that come during an exchange share the next. With 750 rooms, switched each second, that took 21 ± 2% off the edges and 7 ± 2% off the stores.
- **On S3,** a pack's proposals lie side by side, and small reads that come within a millisecond share a request. A pack then costs an edge two requests besides its parts.
  At 490 packs a second and four edges to a cell, that is 4,000 on top of 40,000 (calculated).

- **In the edge,** each head first had two goroutines, a timer and an entry in the cache. A pack's heads now share a goroutine, and a map keeps their reads for a second or two. That took 12 ± 2% off the edges.

Two edges with 750 rooms and a viewer in each took 0.39 cores in two runs with heads, and 0.43 and 0.50 with the log, before that last change. In the run that measured it they took 0.42.
**So the log leaves an edge a little dearer than it was,** although it reads a fiftieth as many keys. See [the cost of control](cost-of-control.md#at-750-rooms) for the method.

## The other readers

| reader | with a checkpoint that is a minute old |
|---|---|
| tracks, and the list of recordings | They read the committed head, and answer with an error if the stores do not give it. |
| the status | It reads the committed head. If the stores do not give that within a second, the feed counts as stalled. |
| a store's intake of late media | It takes the offsets of the committed head. If that cannot be read, some media is saved twice, and none is lost. |
| the baseline of a bucket's audit | It reads the committed head, or tries again later. A checkpoint would hide the last minute's packs. |
| the uptime | Every live room seems stalled, so a store reads its seats twice a minute. The answer is the same. |
| the check after a recovery | It judges only the packs of writers from before the recovery, whose rooms have all ended. |
| the newest packs of a bucket | They come from the packs' marks, which the log keeps. |

A full disk takes a pack without media from its reserve. A directory now counts as no media, or a feed could not have ended there.

## A wrong guess

We first took a head's time of arrival for the time of its commit, as without a log. With reads of 120 ms, a room that had once been late then never counted as on time again, and used up its allowance.
A part came 564 ms after its commit, where three reads take 360. The edge now leaves out the time in the stores.
