# The packet log

**The rule.** The logs of a room's two relays are the only replicated copy of media that is not saved. A packet leaves them when its source's committed
offset has passed it, or a store has taken it as an [addendum](addenda.md). One that is unsaved after 1.6 s is synced on both relays, with all of its source that
follows. A relay has its own source in [a write-ahead tail](#the-tail), and [writes it again only when that does not cover it](late-commits.md). A mixer's backlog is a cache. [The manual](../docs/design/relay.md#the-packet-log) has the invariants.

## The problem

Unsaved media was replicated twice, and still thrown away.

- Encoded parts were copied to a second mixer and to an edge, on the premise that a relay can replay only seconds. That had been false since relays began to keep
  everything until the commit. Yet a feed could wait without limit for such a copy, and a mixer refused to stop until it had one.
- A relay let go of a packet when the head had passed its *capture time*, whether or not any part had it. So all that a paused or cut-off relay held was destroyed as
  soon as the feed went on. Three known issues were that one rule.
- The log went to disk after 5 s *unmixed*, and was never synced. In an outage of the stores all is mixed, so it stayed in memory.

## When to write

The check `kept` excuses 2 s before the death of a room's last relay. A healthy cell should not touch the disk. So the threshold must lie between the age of the oldest unsaved packet
when its relay hears of the commit, and 2 s less a write. We logged that age at each commit, in 16 rooms with the links and seat changes of `main.yaml`, for 25 s.

| profile, disks | commits | p50 | p99 | most | written by each relay |
|---|---|---|---|---|---|
| standard, in memory | 886 | 934 ms | 1,081 ms | 1,112 ms | 0 |
| thin, in memory | 908 | 948 ms | 1,156 ms | 1,172 ms | 0 |
| standard, on a busy disk, with one gap of 2.5 s between announcements | 903 | 970 ms | 2,541 ms | 2,894 ms | 15 MB |

1.6 s leaves 0.4 s on either side. It needs the mixer to report each commit: it used to report once a second, which would add up to half a second to these ages.

A source is overdue by itself. One flag for a room would not do: a dead primary's last packets may stay past its offset for seconds, and would
send all the survivor's rooms to disk in each failover.

## The tail

Those 1.6 s were a known issue: if the mixer and both relays died within them, what had been said was gone. In a cell on one machine that takes one power cut, or one `kill` of everything.

| option | why not, or why |
|---|---|
| Write at once when the mixer or the other relay is lost | It needs a failure detector, and does nothing when all die together, which is the likely case. It would also start a burst of syncs in every failover. |
| Keep the histories in a mapped file | No copy, and no window at all for a process. But a store to a mapped page can wait for the disk, and no loop may. In `/dev/shm` it cannot, but that is 64 MB in a container, is lost with the container, and has no huge pages. |
| A threshold of zero | Blocks stay for 8 s after their commit, in memory and on disk, on both relays: twice the bytes of the next row, and all synced. |
| The speakers send again | A browser's history is about a second long and ends with its connection, and an encoder has none. |
| **A write-ahead log of the relay's own source, in files that last 8 s** | It depends on no other node. A packet is copied while it is in the cache, and a goroutine writes every 20 ms. |

Audio and video have separate files. Audio is a fourteenth of the bytes, and is always synced. So is video, unless a sync has not begun when the next is due: video then rests until the generation after next.
At first video was synced only up to 100 Mbit/s, about 60 standard rooms, since four full relays of `main.yaml` add two thirds to what the stores write. But a full relay receives three times that,
so [by default it risked video that its disk could have kept](refuting-the-limits.md). That cap is now `--sync-mbps`, and is off. Files that are not synced are removed before the kernel would write them back, so they cost the disk nothing, and still outlive the process.

The next process gives each room's packets to a `Log`, with the commits that the tail has noted, and flushes that as a stopping relay would. So there is no second rule for what is unsaved, or is context.
Packets that a segment already has are left out by their numbers: times of arrival can tie. If one file has fewer batches than its twin, as after a power cut, the relay gives no watermark for that run, since the other relay may have the rest.
A file is removed only by the goroutine that writes segments, after a pass in which it has written all, so no gap can open between the two.

It takes [3 to 6% of a relay's CPU](relay-cost.md). A start after a crash with 200 standard rooms takes 0.6 s more, and restores 117 MB (`BenchmarkRestoreTail`). Video whose last keyframe is over 8 s old cannot be decoded from the tail, as it cannot from the histories.

**A mistake, found by reading.** The tail's old files were at first removed only after a flush that had written everything. Once an outage has used up the video's share of the disk, no flush does, so the tail
would have grown by all that came in, until it had taken the space that is kept for audio and for other nodes. A start would then have read all of it into memory. After a failed flush it now keeps 14 s in place of 8.

## One file for all rooms

Each room had its own files, which was cheap only because nothing was synced. One round of 6 KB for each of 1,000 rooms, on ext4, three times:

| | a round takes |
|---|---|
| a file and an fsync for each room | 430 to 565 ms |
| one file and one fsync | 6 to 9 ms |

A round is due every 200 ms, so rooms share segments. The price is that a room cannot be erased by removing a file. When its feed has ended, what is left of it in a
segment that others still need is overwritten. `syncfs` would have kept the old files, but it also flushes whatever else shares the disk.

At first the writer synced each batch before it wrote the next. A disk that stalls a sync for 2 s would then have made a mere *process's* death lose 2 s, which
it did not before. So another goroutine syncs behind the writes.

## Where a packet is in the log

An offset is a watermark, and a packet's place must be later than every watermark that was given without it. Its time of arrival does not do: a packet that reaches the kernel
just after the loop's last read is older than that step's tick. Nor does the time of the next tick: after a pause that is seconds late, and a store would trim, as after the room's end, what the other
speakers had heard. The place is the later of the arrival and the last watermark. It is noted for each history once in 50 ms, so a packet costs nothing more.

## Who decides that a log is late

The relay could wait until control has pruned its source. But a standby that is cut off keeps its post, and a restarted relay is no source at all.
So it goes by the head alone: what is still past the offset when no mixer could need it, even as context, is handed in. That is right in every case, since a duplicate is harmless.

The cost is such duplicates. A restarted relay [gives a watermark for its own old log](bugs/offsets-passed-what-no-mixer-had.md), and none for its copies. If only a copy is left,
what a mixer takes from it is handed in as well.

## What the copies on mixers bought

A successor now composes an outage's backlog again, at the pace that its CPU allows, and a room that loses both of its relays' disks and its mixer loses what a spool might have kept.
With the copies deleted and nothing else changed, the 24 end-to-end tests of backlogs and outages that we ran passed.

## What it costs

| | before | after |
|---|---|---|
| A healthy room of six, in virtual time: pages on the primary | 1,414 KB | 1,414 KB |
| The same, on the standby, which no longer indexes its copy of the audio | 1,035 KB | 777 KB |
| `BenchmarkRoomsPerCore`, a primary: median and range of 15 alternating runs on a busy machine | 187 (155 to 194) | 182 (157 to 194) |

The benchmark may show a cost of 2%, and cannot resolve it. In its profile, marking and forgetting take 0.3%.

`kept` held in `small-outage`, `outage-with-exits`, `together`, `relay-restarts`, `power-loss`, `packet-log` and `outages`, of `scenarios/extra`. In `packet-log.yaml` the relays handed in 9.8 MB.

**`outages.yaml` failed twice**, on four cores that were about 80% busy, where 3298f5c passed once. After the cold start, some viewers were live again up to seconds later than the 10 s that are allowed.
Control took about 4 s of those to start. In virtual time, the drain of 24 s of backlog takes 5.4 s if each write and commit takes 20 ms, 6.0 s at 100 ms and 8.4 s at 250 ms, exactly the same with and
without the spool. So that scenario has under a second to spare, and we have not found which change used it up. `maxDrainTime` is the figure that would give it more.

## The upgrade

After a stop in an outage, a cell of format 5 has what was mixed only in the spools. So a mixer commits its old spool before it announces itself, under the epoch that each head
already has. With three mixers or more, one that holds no copy could be given the room first and skip that time. Asking the others would bring the search back, so the
upgrade's steps start the relays last, and a spool whose feed has gone on without it is kept and reported.
