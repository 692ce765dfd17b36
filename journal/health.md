# When is a node down, and when is it degraded?

**The rule in force.** Each node sends its heartbeats as UDP datagrams straight to every control node. A node is down when none of
them has heard it for 4.5 intervals. A relay or a mixer is degraded when one direct signal has been over its limit for 450 ms,
while it is low on at least half of the others of its role. Its rooms leave at a pace, only while the symptom lasts, and only for nodes that are well.
[`observe.go`](../internal/control/health/observe.go) has the signals and their limits. [Slight harm](harm.md) must last 3 s, and moves a tenth of the rooms at a time.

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

## The runs

On a machine of 8 cores, one run each unless a count is given. These are from 3a8470f and the commits just after it.

| | result |
|---|---|
| `failover.yaml` | passed; no player stalled; announcements 1,247 ms apart at a mixer's death, and 1,154 ms when the leader died with it |
| `zombies.yaml`, `outage.yaml` | passed; no node was degraded, and no live node was marked down unless it was paused or cut off |
| `degraded`, `degraded-badly`, `degraded-control` (4), `narrow-leader`, `capped`, `blind`, `flapping`, `dominoes`, `frozen`, `relay-restarts`, `random-295`, `random-1406`, `small-failover`, `small-zombies` | passed |
| `unwell.yaml` (new): a mixer cut from two stores, or two relays; 25% loss with no delay; two mixers of three killed | passed twice, with no stall; two more runs were invalid, and in one of those the feed lacked up to 400 ms of audio from the lossy relay after the excuse had ended |
| `starved.yaml` (new): one mixer, then one relay, starved for 40 s | failed once, as below; then passed twice |
| `outage-of-stores.yaml` | lost a third of one group's audio once, as below; then passed 4 of 4 |
| later runs on an overloaded host | `failover.yaml`, `outage.yaml`, `zombies.yaml` and `degraded.yaml` were invalid and broke promises, with 27 to 42% of the cores stolen; in the first three no node was degraded. The last passed when it was next run |
| `sluggish.yaml`, 1,000 rooms, on a busy host of 32 cores | invalid; no node changed state during either fault, but before them two relays were late, and lost rooms |

A control node also sends its speakers away when most heartbeats reach it 100 ms late, before any news is overdue. Without that rule `degraded-control.yaml`
passed 3 runs of 3 as well, with the same delays. We kept it for the [late mute](a-late-mute.md), which is too rare for three runs to show.

## What we got wrong

- **One comparison in time is not enough.** In a run of `sluggish.yaml` on a host with a load of over 300 and a stalled disk, all three relays were late by
  turns. Each was degraded while the others happened to be well, and rooms changed relay 561 times in 17 s. Now a symptom that the others have just had
  must last 3 s, the limit for a relay is 100 ms where it was 50, and nodes on the same cores are no evidence against each other's lateness.
- **A takeover looks like a fault of the node that takes over.** On busy hosts, a mixer that was given 47 rooms was degraded 1.3 s later, and lost 195. So trouble at *any*
  other node of the role, or its death, now raises the confirmation to 3 s.
- **An empty node is never late.** In `starved.yaml` a mixer and a relay were up again 3 s after their rooms had left, and rebalancing gave them 20 to 30 rooms each.
  The second time, the mixer built a backlog before it showed a symptom, and the backlog protected it: viewers fell 10 s behind. Now a node that lacked
  CPU stays degraded while its timers fire late, and only a backlog from an outage of all mixers excuses slowness.
- **Degraded is not the end of the matter.** In `outage-of-stores.yaml` one mixer went on saving by way of the third store, so the others were degraded. When the stores
  came back it was the first to be well, and was given their rooms before they had committed 8 s of backlog. A backlog's grace now applies to each move, not only to the state.
- **Three planners made three paces.** A relay lost 290 rooms in 0.1 s. The pace is now counted from the placements in the ledger.
- **A symptom can leave with the rooms.** In virtual time, two relays whose links both fill passed one room back and forth 36 times in two minutes.
  The recovery now doubles at each relapse, and the test allows 12.
- **Both sides of a partition may be able to write,** if the ledger is in an etcd of the operator's. A test of something else showed a control node marking
  the nodes of the other side down. The smaller side now waits longer, is marked down first, and then accuses nobody.

## A narrow link

`random-1406.yaml` gives a relay 1 Mbit/s, which is enough until two more rooms open. Then the link chokes, after the fault's excuse has run out.
But heartbeats queue behind the relay's batches for seconds before that. The first design needed a state of its own for this, with five durations, and
still failed `narrow-relay.yaml`, whose rooms ask for that relay, in most runs. Now it is the same signal as any other delay. `narrow-relay.yaml` passed 5 runs of 5.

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

## Size

| | at 108a10a | now |
|---|---|---|
| lines that judge nodes, and control's own freshness | 289 | 793 |
| lines that carry heartbeats | 107 | 372 |
| ways to call a node slow or dead | 11 | 2 states, from 8 kinds of signal under one rule |
| named durations | 15 | 12 |

The code is longer. The ledger had done the signing, the delivery and the agreeing for nothing, and that was the defect. We later [tried to remove](fewer-rules.md#what-had-to-stay) five of the durations, and kept them all.
