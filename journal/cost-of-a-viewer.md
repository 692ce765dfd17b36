# What should a viewer cost an edge?

**The rule.** A connection that follows a live feed wakes nobody. An edge looks at all such connections together, at most every 5 ms
([poll](../internal/sys/poll/poll.go)). Without TLS they have no goroutine either: whoever has an answer writes it to all who wait for it
([parking.go](../internal/edge/parking.go)). Anything that would block or be refused takes the ordinary path, so no rule is written twice.

## The problem

In `crowd.yaml`, 50,000 viewers took 8.7 cores of edges, which is 43 µs for each of 200,000 requests a second. LL-HLS fixes the four requests
a second. The floor for each is one `recv`, one `send`, and a share of one `epoll_wait`.

| for one thin request, on a Xeon | before, µs | floor, µs |
|---|---|---|
| `send`, with the receiver's half of loopback's TCP | 9.5 | 8.5 |
| `recv`; before, also a second that found nothing | 3.7 | 2 |
| the scheduler and the runtime's poller | 3.4 | 0.4 |
| finding the answer, with a wait of its own for each request | 6 | once for all |
| parsing, the head, deadlines, and the goroutine's cold stack | 9.4 | 1 |
| **in all** | **32** | **12** |

These are shares of a `perf` profile of 12,000 viewers on four edges. The floor's system calls were measured afterwards, and its rest is a guess.

## The options

| option | outcome |
|---|---|
| Keep the socket in the runtime's poller, and only drop the goroutine | Not built. The poller's thread is woken by each arrival, whether or not anybody waits. |
| A cache of whole answers in front of the lane | Not built. It would have to repeat the rules of leases, tokens and `keepFollowing`. |
| Take the socket from the runtime after `Accept`, by `dup` | Built first. It made the accepting goroutine slower. With 750 arrivals a second at each edge on full cores, first pictures took 3.8 s at p99, against 2.3. |
| **Our own `accept4` and two `epoll` sets, behind `net.Conn`** | About 450 lines. TLS, HTTP/2 and net/http run on it unchanged. Options are inherited from the port, so a connection takes five calls fewer than before. |
| `sendfile` from a shared memory file | Not built. Copying and clearing pages is 5% of a thin crowd and 8% of a standard audience, and only popular rooms would gain. |
| io_uring | Not built. The entry to the kernel is about 1% here, and the work inside stays. |

**Why 5 ms costs no delay.** A blocking reload comes about 500 ms before its answer exists, and a part is asked for 2 s before it is played. So only the margin
before a stall shrinks, by 5 ms of 1,600 at most. A connection is relaxed only after twelve such requests in a row, which is more than a new viewer makes
before its first picture. Any other request ends that, and so does a write that has to wait.

**A wrong first rule** counted only the requests. A load generator that fetches one part again and again would have been held to 200 requests a second
on each connection. The twelve must now also take 240 ms.

**A mistake, found by reading.** A player could join a queue whose slow fetch had begun under an earlier lease, and so get a part of a feed that had been deleted since.
Each player now needs a lease of its own to join.

## Each change alone

Each pair ran side by side on the same cores of a Xeon, in one run. Two runs of one build agree within about 2% that way. The figures are the edges' cores.

| load | change | before | after |
|---|---|---|---|
| 12,000 thin viewers of one room and 250 of 50 others, on four edges | relaxed and parked connections, as first built | 1.42 | 1.09 |
| the same, in another run | those, with our own `accept4`, and one head, one count and prefetching for all who wait | 1.70 | 1.19 |
| 400 thin rooms and 1,700 viewers, on eight edges | those, and [a framed stream to the owners](edge-owners.md#the-long-tail) | 1.72 | 1.17 |
| the same, on twelve cores | [two processors while the load is light](cost-of-control.md) | 1.40 | 1.20 |
| 250 standard rooms and 1,000 viewers, on two edges | parking and two processors | 0.407 | 0.343 |
| the same run | the announced part is fetched at once; [stacks grow in one step](../internal/sys/stack/stack.go); no `fmt` for a playlist's parts | 0.343 | 0.321 |

The first row is the mean of the last 15 s of its run, whose arrivals overloaded both builds. With two processors, the first picture's p99 was 15 ms against 17.

Over TLS, 1,500 viewers of a standard feed had round trips of 10 to 100 ms. A request took 68 µs before and 57 after on HTTP/1.1, and 119 and 108 on HTTP/2.
That was Go's client, which sends a window update for each read, and reading frames is a quarter of the edge's time.
With [headers as literals](../internal/sys/h2/headers.go) and stacks that grow in one step, HTTP/2 took 98 µs against 113 in another run. Its responses are about 130 bytes longer (calculated).

## `crowd.yaml` against 0.7.0

e6d77022 and a8d85982 ran alternately on an EPYC of 32 cores, with the seeds 73601 to 73603. All six runs were valid and passed, with no stall.

| | e6d77022 | a8d85982 |
|---|---|---|
| Edges, cores | 9.10, 8.91, 8.74 | 5.59, 5.32, 5.42 |
| Edges, MB | 1,663, 1,666, 1,655 | 1,024, 1,031, 1,011 |
| First picture at p99, ms | 348, 372, 282 | 190, 187, 183 |
| Most behind live, ms | 3,491, 3,529, 3,651 | 3,520, 3,482, 3,510 |
| The lab, cores | 8.50, 8.27, 8.18 | 8.00, 7.63, 7.74 |
| The lab, MB | 2,383, 2,329, 2,264 | 4,075, 4,037, 4,064 |
| The lab's lag at p99, ms | 11, 11, 11 | 13, 11, 12 |

The edges take 0.61 of what they did, where the target was 0.7. That includes every other change between the two builds. The relays, which no viewer touches, fell to 0.85.
The lab's memory is still 1.75 times that of 0.7.0, probably because each of its workers touches 256 MB ahead.

## What is left

- System calls are now 58% of a crowd's cost, so a request takes about 20 µs, against the floor's 12. Part of a `send` is the viewer's own half of loopback, which a real network does not charge to the edge.
- HTTP/2 still has a goroutine, a header map and a context for each request.
- The feeds of other cells, requests with `Prefer: wait=1`, and those with an escaped query such as CMCD's, are not parked.
- A borrowing edge asks for a head and then for its part. Sending both together would halve those messages, which are about a quarter of a long tail's cost.
- An edge's heap meets fresh pages until its first collections. Touching them ahead would move that work to another thread on the same cores, and save none of it.
