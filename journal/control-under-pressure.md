# What does control do when it is short of CPU?

**The rule.** Work that can wait starts a few pieces at a time, in each round of Go's scheduler: four API requests by class, eight new
connections, and four bulk reads of the ledger. Commits never wait for a turn. Nobody leaves, replaces or asks again a node that is only slow,
and any other extra try comes out of a budget. [control.md](../docs/design/control.md#under-pressure) and [ledger.md](../docs/design/ledger.md) have the details.

## The problem

`sluggish.yaml` takes 85% of the CPU of all three control nodes for 15 s. That leaves each 0.3 cores, in slices of 3 ms, for work that takes about 0.5 when CPU is plentiful.
Nothing was committed in that time: announcements stopped for 21.7 s, and speakers made 66,000 requests. In the profile, over two thirds of each node's CPU
went to accepting and answering HTTP requests, as speakers who had heard no ping connected again. Applying the log got 3% at most.

Each time that we removed one loop, the next showed:

| slowness caused | which caused | now |
|---|---|---|
| pings to stop, on all nodes | 6,000 reconnections, each hedged to three nodes | Pings [go on](health.md). Late ones slow down, and say so. Hedges have a budget. |
| a probe to time out after 200 ms | a new route, which ended every call and watch; all began again behind the abandoned work | A machine that takes a connection is only slow. |
| a call to time out after 2 s | the same transaction again | It lasts as long as the leader answers. |
| the leader to look slower than its equally starved followers | a handover every 1.5 s | A member's estimate includes its wait for a CPU. |
| a starved leader's heartbeats to be 200 ms late | elections among equally starved members | A member that is late slows its own Raft clock. |
| a commit to take longer than a part lasts | a chain of commits of one part each, ever further behind | A room's parts gather until its last pack is committed. |
| etcd to log each slow request | 8% of the CPU spent formatting lines that were thrown away | That log is off. |
| an edge's read to take a second | 503s for all viewers, and the read again | The edge waits while the leader answers. |
| a commit to carry two parts | a player two parts behind, who had to wait for a fresh read, gave up after 750 ms, and met the same at the next edge | It is answered from what the edge has. |
| changes to queue | each being answered just after its 4 s were over | With a backlog, those that cannot make it are refused at once. |
| a watch to reopen after an election | relays that heard of a mute 1.2 to 1.5 s late | The old stream stays until the new one has caught up. |

## Why rounds of the scheduler

We first meant to measure lateness and refuse each class above a threshold. But a process whose cores are taken for 17 ms of every 20 is 8 ms late with nothing
to do, so a threshold would have to fit the fault. A refusal also costs over half as much as an answer, most of it for the connection, and a client that is refused at
once can come back at once. We did not build that side.

What delays a commit is the work that becomes runnable between two polls of the network, since it waits for that at each of its steps. So we bound that work. A goroutine sends itself a byte through the poller, and
when it arrives the next few may start. There is no rate, and the same constants serve an idle node and a starved one. A request that is not started is held for 400 ms before its 503, which
is also what slows down a client that ignores `Retry-After`.

To check that, 2,000 connections for each node posted requests with a bad token as fast as they were answered, a quarter of them on a new connection each time. The cell had 60 rooms, and each control node half a core:

| | announcements stopped for | changes of leader | answers a second at each node |
|---|---|---|---|
| without the queue | 15.9 s | 6 | 6,900 |
| with it | 1.0 s | 0 | 4,500, of which 46 to 83% were 503s |

## Figures

The longest gap between announcements with all three nodes starved. The small cell has 330 rooms and one core for each control node, on a virtual machine
whose host took up to 39% of a core at times; the lab was late there too, so all but one of those runs were invalid. The full-size runs shared their machine with builds, and only the two that passed were valid.

| after | small cell | `sluggish.yaml` |
|---|---|---|
| nothing | 16.6 s | 21.7 s |
| the API's queue, budgets, patient calls, and direct heartbeats | 5.0 s with 250 rooms | 16.4 s |
| no handover to a starved member | 1.7 s with 250 rooms | |
| no slow-request log, `GOGC=300`, a slow leader is not left | 8.1 s | 16.1 s |
| no chains of commits | 8.2 s, and 29 late mutes | |
| paced reads, watches that overlap, edges that wait | 5.8 s | |
| edges do not back off | 7.9 s | |
| a player that is behind is answered at once | 2.1 s | |
| fewer seat checks, two reads a round | 2.9 s | 11.6 s |
| slower pings, four reads a round, changes rest | 5.1 s, with four elections | 8.9 s; **the run passed** |
| a slower Raft clock | 2.4 s | 5.9 s; **the run passed** |

**This work missed the target of 3 s at full size.** With only the leader starved the gap was 1.4 to 1.9 s, and 6.1 s in one run whose machine had stalled just before.
With all three, players still fall up to 17 s behind. Nothing fails or is repeated any more, but the leader is simply full. Applying the log gets a quarter of its CPU, the API and pings a fifth, and reads a seventh.
By our reading every room then has a commit queued in etcd, reads wait behind that queue, and a room whose commit is refused goes through it twice.
That reading was only partly right: [the next step](a-starved-ledger.md) found that the leader was also waiting for its own flushes.

`outage.yaml` on one machine of 8 cores lost 3% of the speakers' frames when control came back. It has since passed there with 0.003% lost. Two later runs were invalid, as the lab was late, and had one and two speakers under 95%.
On that machine `zombies.yaml` passed once and was invalid once, with no breach. `failover.yaml` ran once, and was invalid with one speaker under 95%.

Failover is no slower. With six trials each, before and after, the median pause was 249 and 247 ms for a silent leader (worst 380 and 597), 14 and 17 ms for a drained one,
1.8 and 1.8 s for two restarts, and 0.53 and 0.52 s for three. In `narrow-leader.yaml` the longest gap was 2.1 and 2.2 s.

etcd has no way to change its tick while it runs, so `ticks.go` reaches its ticker by reflection, and a test guards that.

`GOGC=300` costs memory: three control nodes take 2.0 GB with 1,000 rooms, from 1.2.

## What did not work

- **Edges that back off from a late feed**, for four times as long as a read takes. It saves reads, but makes the latest feeds later still.
  Once the ledger paced its reads we took it out. The one run with it was better than the one without (5.8 and 7.9 s), but both were noisy and still had the fault with players who are behind, so this is not settled. It is in `6f96c1c`.
- **A timeout for probes that only follows their RTT.** Clients still left the leader, as stalls come too suddenly for it.
- **Dropping `gatherTime`**, which looked needless once parts waited for the ledger. A test showed that it also keeps one room's stuck write from holding up the others.

## Wrong guesses

We expected etcd's own work to be the problem, and it was the API's. We expected presence polls to matter, and they are under 1% of the profile. We thought pings cheap: at 33 µs
each they were a quarter of a node's CPU, and one small allocation in each made the streams' goroutines help with every collection.

## Size

| | just before this work | after |
|---|---|---|
| lines, without tests | | about 790 more, of which `shed` has 220 and `retry` 90 |
| named durations in `api`, `retry`, `shed`, `ledger`, `ledger/member`, `store/bucket`, `edge`, `publish` and control's API | 82 | 81 |
| loops that hedge in the Go client | 2 | 1 |
| places that set a deadline for an API request | 12 | 3 |
| states | | new: a queue's credit, a budget's balance, a member's queueing delay, a room's `saved`, a stream's late pings, the period of Raft's clock |

So this mechanism has not become smaller. At 108a10a there was no shedding to replace, and the timeouts that remain in the ledger's client and the edges are for real failures.
[Since then](fewer-rules.md) the same packages have come down to 59 named durations, and share 6 more with other packages.
