# A relay drops off-air media only on proof that its seats are current

**The rule in force.** A relay drops a packet as off air only after a read of the ledger, begun 300 ms or more after the packet's capture, has found no later seats than the relay has by now. Without that proof the packet waits, for at most 30 s and 5 MiB a connection, and then goes to the quarantine. A room's end is proof too, since no change follows it.

## The problem

The relay took silence for proof. If it had heard of no change for 3 s, and could still read a control node's clock, it dropped what was 3 s old. But a watch that is late looks like one that has nothing to tell. In virtual time, news that was 4 s late lost 0.9 s of speech, and news that was 10 s late lost 6.9 s. A connection that was replaced, or a relay that stopped, dropped its last 3 s even if the news was only a second late.

| weighed | why not |
|---|---|
| Keep every off-air packet for 30 s | It takes ten times the memory, and only moves the loss to 30 s. |
| A control node tells its revision with its clock | Its own mirror may be late. |
| A write each second that every watch waits for | An idle cell would sync its disks for ever, and a share is not sent writes that do not concern it. |
| etcd's notices of progress | They can be ahead of events that are still to come, and shares have none. |
| Compare the revisions in a transaction, which spares the values | The fence nests a transaction that has compares, and etcd sends a nested one through its log. |
| **Read the seats of the rooms that hold off-air packets** | Chosen. It works with any etcd and with control nodes of the last release. |

## What it costs

A loop makes one read a second, of the rooms in which packets wait, as they do for a speaker who sends through a mute, and for 3 s after a stall or a move. It puts up to 100 rooms in one read. It asks about no other room, and does nothing more for a packet on air.
A room that the relay has lost is asked about every 250 ms, because the relay lets it go only once its last packets have their proof.

## What it replaced

- The guess that a relay is cut off, with its cases for a paused loop, a room that the mirror has dropped and a room that is let go. All of those now simply lack the proof.
- The 30 s for which an encoder's muted packets waited.
- The copy of the speaker's timeline that a closing connection kept. It now shares the timeline, and knows when it lost its seat. So late news reaches it too.
- The shortcut by which a speaker who had long been off air had no closing connection.

## What we got wrong

At first only a read that found the very revision which the relay held counted. An independent check showed that a mirror which lags by 0.6 s, in a room that changes every 0.5 s, then never has proof: all 50 s of a muted speaker's speech were quarantined. A room now keeps its oldest unreached reading until its mirror gets there.

## What is left

The ledger dates an unmute when control decides it, and not when it is written. If the write takes over 3 s, speech from its first moments can be dropped although the date later puts it on air. The unmute was not in force then, and nobody had been told of it.
