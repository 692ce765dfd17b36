# What does a relay spend on a packet before it forwards it?

**The rule.** A datagram's state is prefetched in a pipeline, and only the lines that it will touch. FEC reads the stream's history, and keeps no copies.
A busy loop leaves its core idle neither for a sync nor for a trunk that cannot write. The exports keep their buffers, since every way to share them gained under 1%.

## The problem

A room of `main.yaml` brings a relay 550 datagrams and 220 KB a second. Taking those in, logging them and exporting them was half of the relay's CPU, and no function had over 3%.

On the virtual Xeon that measured this, **a cache miss costs 240 ns, with 12 MB of state as with 400 MB.** So one miss for each datagram is 2% of a relay. A line that is prefetched costs 10 ns in a long burst,
and 3 to 7 ns if the burst is for the next datagram alone, since a core has only 16 lines under way. Prefetching into the second level of the cache was no faster.

## The method

Two relays of one core ran different builds side by side in one cell, with 160 rooms of `main.yaml`, under `perf` for 12 s. Two relays of one build differ by up to 4% in all,
so each relay's figures are scaled to its `recvmmsg`, which no change touched. The unit is 1% of the relay before the changes. Each figure is from one to three relays.

## Each change alone

| change | where | before | after |
|---|---|---|---|
| FEC from the history, the cache of addresses and the pipeline, which were measured together | taking in, with prefetching | 23.7 | 18.7 |
| of those, FEC's own functions | | 1.9 | 0.6 |
| of those, finding the connection | | 1.8 | 0.8 |
| The standby's copy is prefetched, and appended a page at a time | the inbox | 1.7 | 1.2 |
| An ICE check takes fewer allocations | checks | 1.05 | 0.8 |
| Less is prefetched for a datagram that brings nothing new (switched at each step of `BenchmarkLoop`) | ns a datagram | 1,878 and 1,920 | 1,828 and 1,874 |

The last row is too small to show between two relays. FEC's copies were also 5.7% of the live heap. The trunks' spare batches were 8% after a takeover, and are now at most 152 KiB each, where they grew to twice that.

- **FEC.** With jitter, one of a frame's three datagrams is always needless: the FEC packet comes last, or it has rebuilt the packet that does. The decoder copied all three into memory that had left the cache.
  It now asks the history whether that has the payload unchanged, and copies only a packet that is off air or was rewritten. An FEC packet is solved where it lies, unless it must wait for two others.
- **Addresses.** Go's map hashes 32 bytes, and then takes three misses in a row. [An earlier cache](relay-cost.md) could not be prefetched either, and gained under 1%.
- **The pipeline** prefetches about as many lines as the old batches did, some 130 for a packet of video. They are other lines: about 20 of the connection's 47 were never read, and the page that takes the packet was left out.
  To take a field's address makes Go read the struct, unless it has seen a check for nil. Those reads had about 0.6% of the samples.

## A full loop stood idle

No profile shows time in which nothing runs. The gaps between `perf`'s samples did: a relay that was shedding video left 6.5% of its core unused. There were two causes.

- **A goroutine in a system call keeps its processor** until the runtime's monitor has seen it there twice. In a process that is never idle the monitor looks every 10 ms, so the loop waited out each sync of the tail.
  A relay with time to spare does not show this, since the monitor is quick again after every sleep. `space.Sync` and `space.Remove` now hand the processor on at once.
- **The loop slept for its trunks,** a millisecond or two at a time, and for up to a fifth of its time. It did so also after the writer had finished, and while the writer waited for a busy mixer, as in every takeover.
  It now wakes at the end of each write, and does not wait for a writer whose socket is full.

Two relays with 160 rooms each on one core, side by side, in one run. The ramp, of 32 rooms a second, overloaded both, and **the run failed.** Both then carried their rooms through a mixer's death.

| | before | with both changes |
|---|---|---|
| core in use during the overload | 93 to 95% | 99.5% |
| rooms whose video was shed | 298 | 150, with 4% more work |
| afterwards, at 0.88 of the core: waits of over 6 ms beside a sync | 4.2 a second, of up to 21 ms | 0.2 a second, of up to 11 ms |
| the core's idle time in those | 2.7% | 0 |

So the syncs account for 2.7 points, and we take the rest for the trunks, which we did not measure alone. The removal of files came after that run, in which it held the loop up for 15 to 25 ms every 4 s.
A program of busy loops and a syncer lost 1.5 to 2.4% of one or two cores, and 0.2% at most with the hand-over. **Its two syncs then took 20 ms in place of 5 to 12,** since the syncer waits for a turn after each.
One more processor than cores would need no private function of the runtime, but the collector and the writers would then compete with the loops in the kernel. We did not try that.

## Failovers

Three relays of one core had 240 rooms, of which one relay and then one of three mixers died. A survivor went from 52% of its core to 74%, and never had over 81% in any second.
New standbys cost it 4 points for 20 s, since control paces them. The second of the mixer's death cost 4 points more, of which the replays themselves were 0.4.

A connection costs a relay about 1.7 ms: 0.9 in DTLS, of which half is public keys, 0.3 in SDP, and the rest in HTTP and the seats. [That is still flat](cost-of-a-reconnection.md), and we left it.

## Beside 0.7.0

One relay of e6d77022 and one of 1ce834de, which also has the changes to the sending side, shared a cell of e6d77022. Each had 80 rooms and was about half busy. Both runs passed, and the builds changed places in the second.

| run | millicores a room, under `perf`: old, new | new ÷ old, for each packet forwarded | live heap, MB: old, new | resident, MB: old, new |
|---|---|---|---|---|
| 1 | 7.7, 6.8 | 0.86 | 155, 159 | 401, 488 |
| 2 | 6.9, 6.2 | 0.93 | 183, 137 | 409, 502 |

**The target was 0.81, and is missed.** A full relay costs less than a half-busy one: 5.4 to 5.5 millicores in the run with 160 rooms on a core. The heaps are single sampled profiles, and show only that the new one is no larger.
The resident memory is a fifth more, which we put down to [touching the heap ahead](replay-share.md#touching-the-heap). A lower `GOGC` would take that back, and [slowed a storm](bugs/a-storm-starved-the-last-rooms.md) when it was 15. We tried no value between.

With 80 rooms each, two relays also lost 42% of their cores for 15 s, and their speakers' video had a p99 of 329 ms over the run. That run failed for another reason: seat changes and commits stalled for 2 s, before the fault and on a shared disk.

## What failed, or was not built

| option | result |
|---|---|
| Spread each datagram's prefetches over four places in its work | 1,868 and 1,905 ns against 1,878 and 1,920. |
| Have each batch of a trunk encrypted while it is in the loop's cache, by yielding to the writer | The writer's first copy fell from 0.8 to 0.2, and the export and the writer together from 7.9 to 7.7. So we did not have the loop write the trunks itself. |
| One buffer for the history, the tail and the exports | The tail's copy is 0.4, since it reads from the first-level cache. The exports' two copies are 1.2, nearly all of it the read of the history from memory, which a writer of shared pages would do too. Counting a page's holders would take two misses for each run, or 1.0 (calculated). |
| Drop needless FEC before decrypting it | 0.4 (calculated), and the policer and SRTP's rollover counter would miss those packets. |
| Overwrite the tail's old files in place of making new ones | About 1 (calculated), but a start could take an old batch for a new one. |
| Send the standby the speakers' own SRTP, with its keys, outside TLS | About 3 (calculated), for a new security protocol. |

## What is left

| | of the old relay, % | its floor |
|---|---|---|
| `recvmmsg` | 8.0 | Half is misses on what another core has written, and a quarter the headers of each message. |
| decrypting SRTP, and TLS in both directions | 6.3 | Go's AES-GCM, at 3 GB/s |
| prefetching | 6.5 | 55,000 lines a second for a room |
| dating, judging, repair and storing | 11 | some 60 functions, none over 0.5 |
| the trunks' copies and kernel, and the export | 8 | five passes over cold memory, of 0.5 each |
| the tail's checksum, write and sync | 2.8 | one such pass, and the file system |
| the runtime's monitor and scheduler | 3.3 at half load | It shrinks as the loop stops sleeping. |
