# A late commit causes no copy

**The rule.** When a source's commits are overdue, its log shares the histories' pages with the store, and copies no packet. The store writes a
block only if no synced file covers it. The standby's copy is therefore written after 1.6 s, as before. The relay's own source is written only when the
[tail](packet-log.md#the-tail) is about to give it up, or has failed to write or sync it. A replay takes each packet from one place, once.

## The problem

A takeover's first commit nearly always comes after the 1.6 s at which packets fall overdue. Both relays then copied every room's packets twice on
their forwarding loops, into a draft and into a block, and a third time into the batch that was written. That made the relay later, and so the next commits too.

A replay from over 4 s back was worse. It sent all that the store had, with up to 8 s of context, and then the histories, which had the last 5 s again.
The mixer then also asked the standby for its whole copy, in case the primary had dropped something.

## The measures

`TestAReplayIsLittleMoreThanItsSpanHoweverLateTheTakeover` takes over a standard room of six in virtual time. The *span* is what the successor
needs: all since the head's end, and each speaker's video since the keyframe before that. The head was 1 s old at the death. The test now runs a selection of these rows.

| takeover after | span, KB | replayed ÷ span, before | after | primary wrote, KB, before | after | standby wrote, KB, both |
|---|---|---|---|---|---|---|
| 0 | 430 | 1.11 | 1.11 | 0 | 0 | 0 |
| 0.5 s | 562 | 1.09 | 1.09 | 914 | 0 | 866 |
| 1.2 s | 713 | 1.07 | 1.07 | 1,056 | 0 | 1,012 |
| 2.6 s | 1,057 | 1.05 | 1.05 | 1,429 | 0 | 1,381 |
| 3.5 s | 1,256 | **2.15** | 1.14 | 1,680 | 0 | 1,620 |
| 5 s | 1,614 | 1.99 | 1.11 | 2,040 | 0 | 1,984 |
| 8 s | 2,342 | 1.67 | 1.08 | 2,835 | 816 | 2,768 |
| 20 s | 5,182 | 1.30 | 1.03 | 5,980 | 3,816 | 5,865 |

If the commits had already been 2.5 s behind before the death, the replay was 3.35 times its span with no delay, and 1.51 times after 20 s. It is now 1.25 and 1.04 times.

`BenchmarkLateCommits` runs only the log of a primary with 100 standard rooms, with no syncs. The counts are exact. The times are three alternating runs on a busy machine, and
a whole relay takes several microseconds for a packet.

| commits | allocated ÷ received, before | after | loop, ns a packet, before | after | store, ns a packet, before | after |
|---|---|---|---|---|---|---|
| on time | 0 | 0 | 288 to 370 | 318 to 408 | 373 to 406 | 401 to 429 |
| steadily 3 s behind | 2.11 | 0.01 | 813 to 959 | 387 to 550 | 1,134 to 1,508 | 373 to 467 |
| none for 3 s | 4.13 | 0.24 | 841 to 1,048 | 615 to 818 | 1,397 to 1,662 | 356 to 484 |
| none for 20 s | 2.50 | 0.94 | 705 to 947 | 901 to 935 | 989 to 1,768 | 730 to 1,507 |

So a late loop still does a little more than a punctual one: it makes a block for each room every 200 ms, and while no commit comes it must
take fresh pages for what it keeps. The benchmark does not touch its heap ahead as a relay does, so it pays for those in page faults. It reads no packet, apart from the context once.

## With real processes

**A sixth of the storm,** with 330 thin rooms on the mixer that dies, on eight cores of a shared machine. The builds differ only by this change, as far as it had got by [the release of pages](#when-the-store-lets-go). Both have the replays' share.
The relays' CPU is that of 10 s around the death.

| seed | build | run | announcements apart | speakers' gap | primary wrote | standbys wrote | relays' CPU | relays' memory |
|---|---|---|---|---|---|---|---|---|
| 8 | before | passed | 1.94 s | 0.72 s | 58 MB | 52 MB | 14.5 s | 1,481 MB |
| 8 | after | passed | 1.47 s | 0.72 s | **0** | 49 MB | 12.6 s | 1,451 MB |
| 83 | before | invalid | 1.63 s | 0.68 s | 72 MB | 62 MB | 15.1 s | 1,483 MB |
| 83 | after | passed | 1.59 s | 0.75 s | **0** | 50 MB | 14.9 s | 1,426 MB |
| 84 | before | passed | 1.66 s | 0.76 s | 64 MB | 56 MB | 12.1 s | 1,435 MB |
| 84 | after | passed | 1.50 s | 0.78 s | **0** | 47 MB | 13.9 s | 1,333 MB |

A first pair with 450 rooms overfilled the cores, and both runs were invalid. There the old build had the shorter gap, 2.05 s against 2.52, and its primary wrote 125 MB against 7.
**So the bytes are gone, but no gain in CPU is shown, and the one in time is small.** The other roles' CPU moved with the relays' from run to run. At this size the old spill and its write were only about 2% of the primary, whose time goes to sending.

**A third of `main.yaml`,** with admission off: three relays and two mixers of one core each, of which a relay and then a mixer die. The machine's other cores were overloaded, and a relay benchmarked at 113 to 160 rooms a core.

| rooms | build | at the mixer's death | each relay wrote | the run |
|---|---|---|---|---|
| 200 | before | no stall, announcements 1.75 s apart | 266 and 285 MB | failed: 9 speakers had under 95% of their video in time |
| 200 | after | no stall, announcements 1.66 s apart | 142 and 174 MB | failed: 11 s later a relay ran late, and 40 rooms were moved to the other, which was as full. We did not find why. |
| 250 | after | it had collapsed already | 614 and 676 MB | failed: two cores could not carry the rooms after the relay's death |

The two "after" builds had other changes too. These runs therefore do not show that a full relay's collapse at a mixer's death is gone, since the old build did not collapse there either.

**One buffer for the tail, the mixer and the standby** was not built. In those runs the copy into the tail took 0.9% of a relay, and all of the export 1 to 2%, which is the most that it could save.
The kernel's write of the tail took 2 to 4%, and the trunks' encryption and writes 4 to 5%. One buffer would leave those as they are.

## The options

| option | why not, or why |
|---|---|
| Keep 7 s in the histories, and spill nothing before that | The standby's copy would not be durable after 1.6 s. It also only moves the burst of copies to 7 s. |
| The same for the relay's own source alone | The store is what a new standby fetches from, what makes a relay read and keep a room's air log, and what an upload looks ahead in. Each of those would have come 5 s later. |
| Keep the tail's files for as long as any room is overdue | All rooms share those files, and an ended room's bytes must be gone after 10 s. A start also reads the whole tail into memory. |
| **Make the same blocks at the same times, of shared pages, and defer their write** | Nothing changes for any reader of the store. Only the bytes' place and the time of the write do. |

## When a deferred block is written

Each block notes since when its packets have gone to the tail. The store knows up to when it cannot rely on the tail, which is the latest of these:

- the beginning of the oldest generation that is kept. While any block is deferred the tail keeps one generation more, 8 to 10 s in all. With 6 to 8 s,
  the keyframes that a takeover of 3 s needs, which are up to 7 s old by its end, would often have been written just when the disk is busiest;
- the last round that was left out, and the end of the last generation in which a write or a sync failed. At first only the time of a failed sync counted.
  But that sync may leave a hole in its file, and a start reads no further than a hole;
- the last video that went without a sync.

A block from before then is written if it is unsaved, or is the context of one that is. Each block notes how far back its keyframes are, so that a relay whose
commits are steadily a little late writes nothing. A block with packets that the tail never had, such as those of a simulcast layer that was not wanted, is written at once.
So is any block beyond a quarter of the store's memory.

Three details are easy to miss.

- **A room's blocks reach the disk in order.** A restarted relay gives the watermark of its latest block. If a later block were synced before the tail's copy of an earlier one,
  a loss of power could leave a hole under that watermark, and the other relay would let go of its copy.
- **Video does not rest while most of it is overdue.** The standby's writes slow a shared disk, which would make the primary's video rest, which would make the primary write
  all its blocks too. Syncing the files that are there already is less work for the disk. That does not hold in a long outage, when all is written in any case.
- **The tail's last packets before a silence** were synced only when their generation closed, up to 2 s later. The overdue write used to hide that. An idle loop now tells the time every 200 ms.

## When the store lets go

A saved block used to stay for 8 s after its commit, as possible context. With shared pages that would keep twice as many as the histories do, and in a virtual
machine a fresh page is dear. So with each commit the log tells the store from which keyframes it may still need context, and the store releases the saved blocks from before those.
With 100 standard rooms whose commits are steadily 3 s behind, the store then holds 123 MB in place of 237, nearly all of it in pages that the histories have too.
If a packet from before such a keyframe still comes, its history gives the store its context again. A browser whose last keyframe has left the history keeps the 8 s.

## What else a late relay allocated

The heap profiles of two relays that had collapsed under more rooms than their cores could carry showed two more sources, both on the loop.

| | allocated by each | cause | now |
|---|---|---|---|
| the tail's rounds | 250 and 620 MB | While the writer was behind, each round began empty and grew by quarters, at 5.2 bytes for each that it held. | A round begins at the size of the last, and then doubles. |
| the batches of replays | 210 and 390 MB | A room's replay went into one batch, which was too large to be reused. | A replay sends each batch when it is full. |

## Where a replay begins

A replay and a source's first spill both look for the oldest unsaved video, and read every unsaved record for that. They now read only where a checkpoint shows an earlier capture time.
The subscription and the replay of a standard room that is 2.2 s behind took 73 to 75 µs, and take 51 to 56, in three alternating runs with warm caches. Most of the rest is the copy into the batch.

## Reads of the ledger

Each relay read a late room's head every second, in case the feed had gone on without that relay. With 2,000 late rooms those were 4,000 reads a second, beside the claims.
Nothing can be handed in before 8 s, so a log that is still growing now waits that long. Each relay still reads a late room's seats and head once a second for
its air log, 8,000 reads in that case. That is what lets a store save the packets if the ledger is lost, so we left it.

## What it costs

- A packet's append keeps the earliest and the latest capture time since the last checkpoint, so that a block's summary needs no look at its packets.
- A restart in an outage restores up to 10 s from the tail, in blocks of 1 MB. A relay that fetched such a block wrote all of it if one packet was new, which four tests showed as a log that had grown by a fifth. It now writes only the new packets.
- A block that has left the memory is read from the disk, and may then repeat what a history has. That takes a store so small that it holds under 6 s.
