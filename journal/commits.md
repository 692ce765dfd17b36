# A key per room, or one record per pack?

**Replaced** by [a commit log for each mixer](commit-log.md). A cell commits as described here only until its upgrade from format 8 is finished.

Trade-off 5. We keep a key per room, although the record is cheaper.

## The problem

Every room commits twice a second: 40,000 commits a second at the target. Each must compare the room's epoch, its last
number and its seats. We expected etcd's puts to be the cost, and so that one put for a whole pack would be several times
cheaper than one for each room.

## The two sides

**A key per room.** One transaction holds a nested one for each of up to 100 rooms: two compares, and a put of the whole
head. Each room succeeds or fails alone. An edge reads the heads that it serves. A successor reads one key.

**A record per pack.** One put holds a row for each room, with only its new Ref and its cursors. A room's own key is a
checkpoint, written every 16 parts so that old records can go. The compares stay, two for each room, and now share one
list, which etcd limits to 128: so 63 rooms to a request. One stale room fails them all, and the mixer must read, drop
it and try again. An edge must watch every record. A successor reads the checkpoints and its predecessor's last 8 s.

## Measured

Commit `e2af7cc` holds the record's side and the harness (`cmd/storebench`: `records.go`, `commits.sh`). The record was
built as far as the ledger goes (commit, retry, checkpoint, takeover and the edges' watch), and was never wired into the
mixer and the edge. Three embedded members shared 5 cores, and the clients 3. Cursors were 100 bytes, 0.4% of the commits
met a seat change, and each room was followed by two edges. Each line is one run of 21 s, with CPU over 10 s of it, on a
machine that had other work on its other cores.

| rooms, mixers, edges | | etcd, cores | edges, cores | mixers, cores | commit p50 / p99, ms | one mixer's takeover, ms | database, MB |
|---|---|---|---|---|---|---|---|
| 800, 3, 2 | keys | 0.45 | 0.07 | 0.07 | 2.8 / 4.4 | 27 | 8 |
| | records | 0.31 | 0.03 | 0.06 | 2.2 / 7.1 | 23 | 8 |
| 20,000, 10, 16 | keys | 3.38 | 0.76 | 0.66 | 4.7 / 14.7 | 140 | 193 |
| | records | 2.77 | 1.06 | 0.66 | 3.1 / 14.7 | 87 | 175 |
| 20,000, 10, 0 | keys | 2.89 | | 0.79 | 5.0 / 19.2 | 172 | 193 |
| | records | 2.74 | | 0.84 | 2.7 / 14.6 | 97 | 175 |

Both kept up with the full rate.

## Why keys

Our guess was wrong. On the commits alone the record saves 5% of etcd's CPU at 20,000 rooms. We did not profile why; what
it saves in puts it plausibly spends on 60% more requests and on its retries, and the compares are the same. Most of its
lead, 18% with edges and 0.14 cores at 800 rooms, is that a watch is cheaper than our polling.

For that it would cost us three things.

- Each edge would pay for every room in the cell, watched or not. At 16 edges that already outweighs the polling, and it
  grows with rooms times edges.
- One room's seat change would delay 62 others by two more round trips.
- A head would no longer be one value. "Never an older feed than another edge has shown" is one linearizable read with
  keys. With records it is a read plus a wait for a watch, and takeover and recordings need the same replay.

If etcd becomes the limit, the compares are what to remove, for example by one seat version for each mixer. That gives up
rooms failing alone. We [tried it later](cells-or-records.md), and chose smaller cells.
