# When is a node down, and when is it degraded?

**The rule in force.** Each node sends its heartbeats as UDP datagrams straight to every control node. A node is down when none of
them has heard it for 4.5 intervals. A relay or a mixer is degraded when one direct signal has been over its limit for 450 ms,
while it is low on at least half of the others of its role. Its rooms leave at a pace, only while the symptom lasts, and only for nodes that are well.
[The tables](../docs/control.md#health) give the signals and their limits.

## The problem

Heartbeats were writes to the ledger, and a node's speed was the time that they took to commit. So every node was judged by way of the
ledger. At 20,000 rooms a slow ledger had 8 of 9 mixers declared dead within 3 s, and one mixer was given 3,490 rooms. With control starved
as in `sluggish.yaml`, healthy nodes lost rooms. And each failing seed had added a way to be slow: silent, suspect, slow, queueing,
lagging, limping, behind, cut off, unfit, stale and outrun.

## The options

| | for | against |
|---|---|---|
| Heartbeats through the ledger (until 3a8470f) | All observers see the same. A node that cannot commit is silent. | The figures above. |
| A TCP connection of their own (not built) | No new port. | One lost packet holds up the next heartbeats for 200 ms or more. A starved reader cannot tell when each came. |
| **Signed datagrams** | The kernel gives the time of arrival, and with it a one-way delay that no scheduler can fake. | A UDP port on control nodes. The observers must agree, and a node must say that it has lost the ledger. |

Three things replace what the ledger gave for free.

- **Agreement.** A control node's heartbeat names the nodes that it misses, from half their timeout on. So agreeing costs no time: the
  others' word is there before our own timeout ends. A control node that is deaf or behind sends no list, and so has no veto.
- **A clock that stops.** Silence is counted only as other heartbeats arrive. We kept that from the first design, but now by time of arrival.
- **Whether this control node is behind.** Its peers' heartbeats carry their mirrors' revisions. It sends its speakers away only to a peer
  that has the ledger and spare CPU. Before, it stopped its pings whenever the ledger was silent, and all speakers reconnected just as an outage ended.

## What we got wrong

- **One comparison in time is not enough.** In a run of `sluggish.yaml` on a host with a load of over 300 and a stalled disk, all three relays were late by
  turns. Each was degraded while the others happened to be well, and rooms changed relay 561 times in 17 s. Now a symptom that the others have just had
  must last 3 s, and the limit for a relay is 100 ms where it was 50.
- **A symptom can leave with the rooms.** In virtual time, two relays whose links both fill passed one room back and forth 36 times in two minutes.
  The recovery now doubles at each relapse, and the test allows 12.
- **Both sides of a partition may be able to write,** if the ledger is in an etcd of the operator's. A test of something else showed a control node marking
  the nodes of the other side down. The smaller side now waits longer, is marked down first, and then accuses nobody.

## A narrow link

`random-1406.yaml` gives a relay 1 Mbit/s, which is enough until two more rooms open. Then the link chokes, after the fault's excuse has run out.
But heartbeats queue behind the relay's batches for seconds before that. The first design needed a state of its own for this, with five durations, and
still failed `narrow-relay.yaml`, whose rooms ask for that relay, in most runs. Now it is the same signal as any other delay.

A link that fills with no warning still costs its feeds as much as a death. Speakers could send to both relays, which doubles every uplink, or send their last
second again at each move, which no browser does. We built neither.

## What came before

These findings of the first design still hold, and their tests remain.

- Before any node could be degraded, a link with 5% loss and 40 ms of delay held the feeds of a mixer for 3.1 s, and of a relay for 5.3 s. Worse links did better,
  since the node then counted as dead. A leader of the ledger on a bad link held all feeds for 8.5 s; it now times its own commits and hands over, which takes 0.7 s.
- Late feeds alone prove nothing: a mixer that is catching up has them too, and moving its rooms would load the next.
- Every control node acts on a death at once, by compare-and-swap. Staggering them by rank adds delay exactly when the first has died with the mixer.
- Nodes that fail together are found out one by one, and come back one by one. So one that is halfway to its timeout is given nothing, and one that is heard again keeps what it has.
- The mixers find a restarted relay at different moments, and each has the only copy of the last second. Moving rooms to the first lost 24 to 50 of 2,500 video frames in `relay-restarts.yaml`.
- A degraded relay that was dropped at once had 0.8 s still on the way to the mixer (`random-295.yaml`). So it stays on as the standby.

The states for a node that only lagged were tried in 0b4c1d7, b4fd776 and 1507217.

