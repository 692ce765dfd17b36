# Can a relay wait less for memory?

**Replaced** by [a pipeline](receiving.md), in place of the batches that this entry describes.

## The problem

A loop with 100 rooms passes 120 MB a second through a cache of 1 MB, and comes back to each speaker about six times in 50 ms. So it finds
nothing of them there. A datagram leads from a map to a connection, to its cipher, to the keys, to a receiver, to a stream, to a page: a dozen
trips to memory, one after the other. The profile was flat, with 1 to 2% on the first line of many small functions.

## What we tried

`BenchmarkLoop` on 5% links with a tick of 50 ms, in ns a forwarded packet. The variants ran at the same time on one core, so that they had the same
neighbours, on each of three cores.

| | | | |
|---|---|---|---|
| as it was | 3,321 | 3,314 | 3,431 |
| **each batch's speakers prefetched, one level of pointers at a time** | 2,844 | 2,907 | 3,078 |
| and the memory that a packet will be copied to | 2,787 | 2,855 | 3,070 |
| and, in place of that, resends wait for a tick that is under 20 ms away | 2,808 | 2,895 | 3,060 |

We kept the second, which saves 12%. It is one file, [`warm.go`](../internal/relay/warm.go), that changes no result, and a loop of assembly, since Go
has no way to say it. The others gained 1% each, and the last costs delay.

## What we did not try

- **Queueing a room's datagrams until its tick**, which needs no hints: it would delay each request for a repair by half a tick.
- **AES-GCM on wide vectors.** It is a seventh of what is left, and Go's uses 128 bits at a time. We would have to write our own.
- **Steering the receivers' share of the kernel's work to the lab's cores.** On one machine the relay pays for delivering each train as well,
  15% of its time. That would improve the figure, and not the relay.

Half of the relay's time is now the kernel's, and four fifths of that is sending: about 40 trips a second for each listener.
