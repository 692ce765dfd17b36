# What does it cost to save 80 MB/s three times?

**The rule.** A mixer sends one copy of a pack, the stores pass it on among themselves, and they write it past the page cache.

## The problem

At 800 standard rooms, three mixers with one core each make 80 MB/s of feed. Their fixed work takes two thirds of those
cores. The three stores share four cores with control and the edges, and one file system with etcd's log.

We loaded real stores and a real ledger through the real publisher, with no media: 51 KB parts, each read by two edges.
The harness is `cmd/storebench/run.sh` in commit `e2af7cc`. Figures are cores for all the processes of a role, over 10 s,
on a virtual machine with other work on its other cores. The mixers' include one copy of each part by the harness.

## The page cache was most of a store

| | mixers | stores | pack durable, p50 / p99 ms | commit, p50 / p99 ms |
|---|---|---|---|---|
| write, fsync, rename, fsync; reads from the file | 0.216 | 1.47 | 33 / 56 | 6.3 / 16 |
| `O_DIRECT`; the last 3 s served from memory | 0.209, 0.217 | 0.78, 0.75 | 13 / 33, 14 / 42 | 4.5 / 12, 3.5 / 13 |
| and TLS records gathered into writes of 256 KiB | 0.181, 0.184 | 0.65, 0.71 | 18 / 47, 12 / 43 | 6.1 / 20, 4.9 / 14 |

In the first profile, 57% of a store's time was `write` to the file: about 3 ms for each MB. A store fills new pages for
ever and nobody reads them again. A virtual machine probably makes fresh pages dearer than bare metal does. Direct writes
also mean that the scrubber reads the disk, and not the kernel's copy of it.

We had feared that our syncs would hold up etcd's. With the ledger alone, commits at this rate take 2.8 ms at p50 and
4.4 ms at p99. Beside the stores they take 4 to 6 and 12 to 20, which also includes sharing four cores. That is far from
an election timeout, so we left it.

## Who sends the copies?

Two runs each, after the changes above. The variants were a few temporary lines in `Disks.Write`, and waited for every
copy that the mixer sent itself.

| the mixer sends | mixers | stores | both |
|---|---|---|---|
| three copies | 0.307, 0.278 | 0.60, 0.55 | 0.86 |
| two, and a store passes on the third | 0.230, 0.232 | 0.66, 0.64 | 0.88 |
| **one, and a store passes on two** | 0.176, 0.176 | 0.76, 0.72 | 0.92 |

A copy costs the mixers 0.06 cores, which is 2% of all they have. We send one. The stores' cores are shared and the
mixers' are not, and between machines it also cuts a mixer's traffic to a third.

The price is that a dead first store delays a pack until the hedge, 150 ms, where three copies would not notice. It is
paid for a few packs, after which the store is passed over. In `scenarios/extra/stores.yaml` the longest gap between
announcements was 605 ms around a drain, and 681 to 760 ms when a store was paused, cut off or killed; parts come every
533 ms at most, and no player stalled. A slow disk costs nothing even on the first store, which passes the pack on while
it syncs.

## The stampede after an outage

When all stores came back from a loss of power, they used 1.7 CPU-seconds in their first second at only 100 rooms. On 7
shared cores that starved the speakers for over a second. Every waiting write and read had opened its own TLS stream, and
then been hedged for being late.

Now a client opens one stream to a store at a time, while its calls take turns on those that exist. On 9 cores the
speakers' longest run of late audio was still 480 ms, with handshakes a fifth of the stores' time, so a mixer also keeps
at most 8 packs waiting for the stores, and not 32.

## On S3

Ceph's gateway seemed to take about 40 ms for each small GET, which looks like Nagle's algorithm meeting delayed
acknowledgements. With `tcp_nodelay=1` in `scripts/ceph`, and eight packs erased at a time, our test went from 157 s to 82.

One lab run on it, with 30 rooms and a mixer killed and then one paused, kept `saved`, `numbers` and `content`, with
announcements at most 1,113 ms apart around the faults. It failed `hold` and `seat_order` at one later moment, in
[the second in which two cells lost their disk](fate-of-packs.md#every-run-of-disksyaml-so-far).
