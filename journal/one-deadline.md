# In what order does a mixer work for its rooms?

**The rule.** A part's deadline is when the room's viewers run dry, 1.2 s after the part is due. The earliest deadline is cut first, and gets the last free place for a pack.
A room that has missed a deadline, or has not been on time since it was taken over, is late. Each of its parts gets a new deadline, 2.4 s after the room's last turn.
A late room that is under 2.4 s behind is cut [by when its part was due](#a-nearly-full-mixer), and before the rooms that are on time until those have waited 400 ms, if they are the majority.

## The problem

Three rules shared this job. A room that was catching up went before all others until those had waited 300 ms (`courtesy`). If the others were later still, such rooms got one part in four (`catchUpShare`).
Packs were filled first come, first served, and a room's further part waited 300 ms for its last pack (`gatherTime`).

- So every takeover delayed the bystanders by 300 ms on purpose, though a failover excuses no stall of theirs. At the packs they then queued behind all the late rooms.
- The room that was furthest behind got several parts before another got its first.
- A room that was behind because of its relay, and had not resumed, went before all others for as long as it was behind.

## The options

| | why not |
|---|---|
| The earliest deadline first, and nothing else | Rooms that are 20 s behind would take the whole mixer until all others were as late. |
| Rooms that are on time strictly first | Late rooms starve on an overloaded mixer. That was [a bug once](bugs/a-storm-starved-the-last-rooms.md), and the reason for the share. |
| A room is late as soon as it owes two parts | In a short overload, the first rooms to fall 500 ms behind would lose their place and stall, where equal delays stall nobody. `TestAShortOverloadDelaysAllRoomsAlike` guards against that. |
| **A new deadline for each turn of a late room** | Built. It is one number for each part, and needs no share. |

Only the last was built. Claims and subscriptions are not sorted. A room's deadline follows from its head, which the claim is the first to read, and all claims go out at once. The relays then order the replays by their start, which is the same order.

## A nearly full mixer

A mixer of one core had 156 standard rooms, and took over 52, which filled it. The takeover itself passed. But 17 s later, a collection stalled the displaced rooms' viewers for up to 0.8 s, and no other room's.
Late rooms had only the time that the others left. So they stayed near the brink of a stall, and each pause of the mixer fell on the few that had not caught up yet, while all other rooms had over a second in reserve.

Late rooms were also cut in the order in which their replays came. A room that was under 300 ms late when its replay came counted as on time, and went before all those that were about to stall.

| | why not |
|---|---|
| True deadlines for all rooms that are under 2.4 s late | The lag evens out. If most rooms are 2 s late, all stall. |
| Lend 400 ms in every takeover | That is the old `courtesy`. In a storm, 200 rooms' reserve gives each of 1,000 late ones 80 ms, and the bystanders need theirs for the slow stores and ledger. |
| Lend 600 ms | Control takes a mixer whose rooms wait that long for late, and a viewer who arrives then starts near the 4 s of `live`. |
| **Lend 400 ms if the rooms that are on time are the majority** | Built. It decides only the cutters' order. A pack's last free place still goes by the deadlines. |

These are in virtual time, with one cutter.

| | before | after |
|---|---|---|
| 400 rooms are up to 700 ms late, and their replays come in any order within 150 ms: the longest lag | 1,461 ms | under 870 |
| 120 rooms are up to 1.3 s late beside 365, at 97% load with a pause of 150 ms in every 5 s: the longest lag after the first 3 s | 1,481 ms | under 600 |
| the same: the longest lag of the 365 | 150 ms | under 560 |

These are real cells, in which a mixer of one core takes over a third as many standard rooms as it has. Each is one run, on a host whose speed drifts, so **none repeats the first run's load with the new order.**

| order | rooms | of the core, after the death | gap at the death, ms | what followed |
|---|---|---|---|---|
| old | 208 | 100% | 1,797 | The displaced rooms stalled 17 s later. |
| new | 189 | 88% | 1,243 | All rooms were on time again in 2 s, and the run passed. |
| new | 184 | 87% | under 1,734 | Likewise, but 7 s later most rooms stalled for 0.3 s. Their parts were being cut on time, and other programs shared the stores' disk. We did not trace that. |
| new | 196 and 208 | 103% and 107% | 1,527 and 1,729 | The displaced rooms fell further behind and stalled. In the first of those runs, 151 rooms kept every promise. |

An overloaded mixer now lets a few rooms fall far behind, up to 18 s in those runs, since rooms that are over 2.4 s late get no loan.

## Wrong guesses

- **Sorting for every pack starved the late rooms.** A pack that is not full waits while a commit is unanswered, and after a sort the rooms that are left over are always the late ones. A test of a slow ledger showed it. The sort now decides only who gets the last free place.
- **The wait of 300 ms for a room's last pack is still there,** as `deadline.Tolerance`, for parts that are on time. It is no priority: it keeps packs from chaining. Without it, two existing tests failed. A late part now waits until that pack is through, however long that takes.
- **The pace of a drain stays too.** It protects speakers on shared cores ([the figures](outages.md#why-speakers-were-late-when-control-came-back)), and a deadline sets an order, not a rate. But a room's first turn no longer waits for that pace.
- We also let that first turn take only the one part that needs no read of the ledger. `TestNoPartThatStartsAfterAKickIsRecovered` then found that part in a recovery, after a kick that the mixer had not heard of. The rule for proposals allows that, but the test is stricter for a backlog, and the read takes some tens of milliseconds. We kept the read.

## A successor's first pack

A part may be proposed without a read only if it starts before every revocation that its mixer has not heard of. A successor did not know which revocations its predecessor had heard of, so each first pack waited for a read.
The claim now reads the room's last revocation in its own transaction. In a storm of 400 rooms, the rooms that needed the read went from 401 and 405 to between 119 and 155. Those that remain have two parts in their first pack.

## A late room copied its backlog

The aligner decodes packets where they lie, and used to copy out those that still waited after two parts. In a room that was 2.5 s behind, that was nearly every packet.
It now copies only those whose time [the feed has passed](mixer-cpu.md#lateness-made-work), up to a backlog of 4 MB. Mixing such a backlog of 552 KB allocated 542 KB, and now 74 KB. In a benchmark of 200 late rooms the copies had been 23% of all that was allocated. The gain in a storm was not measured.

## Measured

These are storms of 400 thin rooms and 40 bystanders on eight cores, one run each, in milliseconds. Each line includes the changes above it. The other 24 cores of the machine were busy.

| | last first part cut | last first announcement | longest gap, displaced | the bystanders' announcements were late by: median, most |
|---|---|---|---|---|
| before | 1,022 | 1,297 | 1,676 | 257, 527 |
| the deadline | 881 | 1,073 | 1,513 | 147, 259 |
| the claim's read | 1,094 | 1,388 | 1,835 | 334, 507 |
| [hints at the edges](late-rooms-at-the-edge.md); an invalid run | 1,110 | 1,476 | 1,949 | 342, 583 |

**These runs show no gain in time.** The eight cores were full during the takeover, and the relays' share of that varied by half from run to run, with the cost of fresh memory.
A bystander's part is then cut at once, but waits for the stores, the ledger and the edge, which have a lower priority than mixers.

In virtual time, with one cutter, 100 rooms that are on time wait at most 5 ms beside 300 late ones. By the old rule they waited 300 ms.

After an outage of the ledger, an edge now answers the requests that it is holding. It used to refuse them at the end of their 500 ms. These are the gaps, in milliseconds, when the control nodes of 305 rooms lost power for 5 s. Each is one run.

| | between commits: median, longest | between announcements: median, longest |
|---|---|---|
| before | 7,229, 7,611 | 7,329, 7,754 |
| the unpaced first turn, and the edge's answer | 7,297, 7,668 | 7,348, 7,710 |

So the edge's share fell from 100 to 140 ms to about 50. The first turn shows no gain at 100 rooms a mixer. That run had the first turn without its read.
