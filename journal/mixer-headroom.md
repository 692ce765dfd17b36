# A mixer keeps the memory that a takeover would need

**The rule.** A mixer counts the cell's rooms once a second, and works out how many it would gain if another mixer died. It keeps its collector's goal at least 1 MB above its live heap for each of those, and keeps the heap resident up to that goal.

## The problem

In [a traced storm](runs/storms.md#where-the-time-goes-at-full-size), the relays sent each room's replay within 10 ms of its subscription in nine rooms of ten. But the mixer had that replay only 200 to 320 ms later at the median, and up to 2 s later for the last room.
The two survivors allocate about 0.6 GB each in the takeover's first second, and all of it was fresh memory.

- **Page faults.** The mixers spent up to 3.2 cores in the kernel, where they usually spend 0.3. A trunk's reader is one thread, and each fault holds up the 250 rooms of its trunk.
- **Collections.** The mixer that had been empty collected nine times in 1.2 s, once for each growth of its heap. Each collection stops the world twice, and on a full machine that took up to 25 ms in all.

An earlier storm on eight cores had page faults at 2% of a takeover, so we had taken them for solved by huge pages. What a fresh page costs depends on the host.

## The options

| | why not, or why |
|---|---|
| Touch the heap up to the collector's goal, [as a relay does](replay-share.md#touching-the-heap) | An empty mixer's goal is a few megabytes. |
| Keep memory for all the rooms that the mixer could carry | A cell of five rooms would take gigabytes. |
| A ballast | The toucher takes the lowest addresses, and would touch the ballast too. |
| A fixed heap of 1.6 GB | Built as the experiment. It showed the gain, and has the fault of the second option. |
| **Headroom for the mixer's share of a dead mixer's rooms** | Kept. A mixer's mirror has only its own rooms, so it asks the ledger for a count. |

The headroom is a floor under the usual `GOGC=100`, and is not added to it. So in an even cell of three or more mixers it changes nothing but the touching.
It falls by an eighth each second, since the rooms that the mixer would gain drop as soon as a takeover begins, before their memory has been allocated.

## Measured

In [two valid pairs of `storm.yaml`](runs/storms.md#headroom-against-66d3c436), announcements were 1.87 and 2.07 s apart in place of 2.69 and 2.55, and no player stalled. The mixers' CPU did not change, and they held 1.25 GB more in all.
Most of that is after the death, when each of the two survivors keeps memory for all the other's rooms.

## What it costs

- Each mixer reads one key a second, for which etcd counts the placements in its index.
- A mixer reaches its peak of resident memory sooner, in an outage too.
- The share takes all mixers to be alike, and the megabyte is measured for thin rooms. Standard rooms take more, so their takeover still meets some fresh memory.
