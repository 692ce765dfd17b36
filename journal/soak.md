# Does anything grow while rooms come and go?

[`soak.yaml`](../scenarios/extra/soak.yaml) has 300 thin rooms, of a minute each on average, for half an hour. It fails if the
memory, goroutines or open files of a role, or etcd's size, are 15% higher in the last quarter than in the second.

**Six cores cannot carry its 300 rooms.** They take 4.4 of them, and a trial of 100 s was invalid, with the lab 32 ms late at p99.
It has [passed with 200](#the-whole-run) there, and with all 300 on ten.

## The first run

It had 7 cores of a busy machine, ran for 28 minutes, and was invalid (lag 87 ms), mostly from when we attached a tracer to the
lab. `saved` and `numbers` held. The relays' memory stepped from 856 to 1,137 MB at about that time, and never came down. Control's
crept up by 2 MB a minute.

## What grew

We ran nine minutes with a heap profile of each role every minute. By accident we also compiled on the same cores, which made that
run invalid, and gave the same step: one relay went from 283 to 383 MB in a minute, and stayed there. So nothing leaked with time or
with rooms. **Whatever a burst had taken was kept for good.**

| what | why it stayed | now |
|---|---|---|
| Whole rooms, long after their end | A loop's list of listeners who wait for resends was emptied by cutting it to length 0. The pointers of its longest moment stayed behind, and each kept a connection, its room and all their streams. A mixer's list of due rooms was the same. | Both are cleared. A test holds a weak pointer to a dropped room. |
| Spare pages of history, batches for trunks, and the inbox for the other relay | They are kept for reuse, at the size of the worst moment. | They are given up every 30 s. |
| Streams to the stores: 281 open files, then 326 | Each that a burst had opened was kept, up to 128. | Those beyond four idle ones are closed, one a second. |
| Ended rooms' heads | They stayed in etcd. | They move to [the catalog](catalog.md). |

Control's own heap was flat. We first suspected etcd's log in memory, which is the largest thing in it, but that only swings between
8 and 15 MB. What crept was outside the heap, and we took it for etcd's mapped file, filling with heads.

A trial of 150 s with these changes was invalid too, and for the same reason: a build, although at the lowest priority. The relays
grew by 16% in it, and it ended too soon to show whether they give that back. So only the pointers have a test of their own.

## The whole run

`--rooms 200` at 616954f, on six cores of a busy machine, with the disks in memory. **It is valid (lag 6 ms), and passed.** About
6,000 rooms came and went, with 105,000 changes of seats, and all were read back after the restart, nearly all through the catalog.
These are sums over each role's nodes, as means of the second quarter and of the last:

| | memory, MB | goroutines | open files |
|---|---|---|---|
| control | 366, 370 | 3,083, 3,052 | 1,497, 1,482 |
| relay | 618, 621 | 232, 230 | 112, 112 |
| mixer | 258, 259 | 142, 142 | 69, 69 |
| store | 230, 232 | 236, 234 | 164, 163 |
| edge | 168, 168 | 858, 858 | 873, 870 |

etcd's three files stayed at 48 MB. Control still rose by 0.3 MB a minute, over three nodes, while its cache of the catalog's pages was
filling. We have not shown that this stops.

The whole file then ran at fadf59f, on ten cores. **It is valid (lag 6 ms), and passed**, with 159,000 changes of seats.

| | memory, MB | goroutines | open files |
|---|---|---|---|
| control | 443, 448 | 4,243, 4,264 | 2,093, 2,119 |
| relay | 843, 848 | 253, 267 | 125, 125 |
| mixer | 326, 334 | 142, 142 | 69, 69 |
| store | 296, 300 | 257, 261 | 185, 189 |
| edge | 191, 192 | 962, 959 | 997, 992 |

At 47da469 it ran on six cores, of which it used 4.8, beside other loads. **It was invalid** (lag 83 ms), and broke `content`, `hold`, `mix_complete` and `speaker_delay`. Two runs before
that were stopped for newer code, after 21 and 15 minutes.

Since then it has been valid, and passed, at 999335a, 5d77e24, 70385f7 and a1a48f6. At the final a24906b it was valid and nothing grew, but **it failed**: at one instant, two speakers [fell under their floor](runs/README.md). That of a1a48f6 had eight cores of a Xeon, and etcd stayed at 48 MB.

| | memory, MB | goroutines | open files |
|---|---|---|---|
| control | 447, 452 | 4,247, 4,266 | 2,090, 2,112 |
| relay | 808, 810 | 246, 262 | 114, 113 |
| mixer | 328, 330 | 143, 142 | 64, 64 |
| store | 288, 291 | 258, 268 | 184, 195 |
| edge | 190, 194 | 961, 963 | 989, 994 |
