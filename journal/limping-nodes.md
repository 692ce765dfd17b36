# What should happen to a node whose network is bad, but not dead?

## The problem

None of the frozen scenarios uses `degrade`, so we wrote some. Each gave one node's traffic with the others a bad link for
8 to 11 s, under 4 to 15 rooms. A degraded store or edge harmed nobody: readers hedge, and viewers change edge. The other
three roles failed, and for one reason. The node still beat, so nobody replaced it, while TCP carried too little for its
work.

| node | link | longest hold |
|---|---|---|
| control leader | 10% loss, 100 ms | 8.5 s, as long as the fault |
| mixer | 5% loss, 40 ms, 20 ms of jitter | 3.1 s, and a jump of 4 s |
| relay | the same | 5.3 s, and 7 s of frames missing from the feed |

Worse links did *better*. With 300 ms of delay, or a cap of 300 kbit/s, the beats themselves were late, the node counted
as dead, and all was well within 1.5 s.

## The leader

A leader already handed over when its disk was far slower than a follower's. Each member now times what a commit would
cost if it led: three syncs, and a round trip to a majority. The same rule then covers both. The hold fell to 0.7 s.

On the milder link the handover took three tries, a second apart. Raft drops a transfer after one election timeout, 200 ms
here, which one lost packet uses up. We now try again after 400 ms. The next run had no hold.

## Mixers and relays

We weighed three signs, and built only the last.

1. **Its feeds are late.** So are those of a mixer that is catching up after a takeover, or short of CPU. Moving its rooms
   would load the next mixer, and the one after.
2. **Its beats are slow.** So are those of a node at a distant site, which works well, and those of all nodes when the
   ledger is slow.
3. **Both**, with the slowness measured against the node's own best and against another node of its role, and with CPU to
   spare. Such a node *limps*. A limping mixer's rooms are moved, and a limping relay's go to their standbys. It goes on
   limping after its rooms have gone, until its beats are quick again; otherwise it would look healthy at once, be given
   rooms, and fail them outside any excuse.

After that `scenarios/extra/degraded.yaml` (the 5% link) and `degraded-badly.yaml` each passed, in one run. The mixer's
fault caused no hold, and the relay's a hold of 1.5 and 1.6 s. Three runs before those were invalid, on a busy machine.

## What remains

A link that loses packets and adds under 15 ms each way does not slow the quickest of four beats, so it goes unnoticed. At
20% loss and 5 ms, six rooms did not mind. Hundreds might.

"CPU to spare" is judged by what the node uses of the cores that it may use. It can't see that something else has taken
them. In a run of `storm.yaml` that overloaded its machine, a starved relay lost all its rooms without ever having gone
silent, which only this rule explains. The run had failed before that, but a mass failover is no cure for a lack of CPU.
The kernel's own round trip on the connection to the ledger would be a sign that no scheduler can fake.

## What more runs found

One pass had proved little. `degraded.yaml` failed two runs of three on d4db803, and two of four just after the first change below.

| what happened | now |
|---|---|
| A limping relay lost its post with 0.8 s still on the way to the mixer (`random-295.yaml`). | It changes places with the standby, and goes 2 s later if there is a better one. A part waits for it until it is 1.1 s late. |
| At a degraded edge each part took longer to fetch than to play, but not the 750 ms after which a viewer leaves. So viewers fell behind until they stalled. | The parts that such a viewer lacks are fetched together. We did not have the edge refuse, since a stock player would have nowhere to go. |
| Rooms were evened out onto a slow mixer that had just lost its own. | Not onto a node whose beats are slow. |
| A relay was found to limp only after 4.3 s. We think that its trunk had stalled, and the mixer had gone on without it, so that no feed was late. | A mixer that cannot reach a slow relay blames it too. |

After the second change 7 runs of 8 passed, and after the third 4 of 5; the two that failed showed the next row. After the last, it has run once, and passed.

A review found another gap. A limping standby stays if any of its rooms shelters speakers, and a room whose primary then died waited for it to heal, even with a third relay free.
That relay now becomes the primary, and the standby stays until the speakers have left it.

## A link that is narrow, and not yet full

`random-1406.yaml` gives a relay 1 Mbit/s, which is enough for its one thin room, so nothing is late. Four seconds later two more rooms open, and the link chokes.
The relay loses its rooms within a second, as if it had died, and their feeds lack 0.6 to 1 s. But a fault excuses only its first 3 s.

We first wrote here that only a probe that filled the link could tell. That was a guess, and wrong. When we logged every beat, the relay's went from 1 ms to between 6 and 49 at the fault, as they queued behind its
batches, and stayed there for 4 s before the link choked. That is far under the 30 ms at which a node is slow, but the others' stayed at 1. Such a node now *lags*. A busy core looks the same, so
whatever follows from it must do no harm when it is wrong.

| | `random-1406` fails | what else |
|---|---|---|
| as it was | 3 of 4, and 1 of 4 with other seeds | |
| A node that is slower than *some* other counts as half full (0b4c1d7). | 0 of 1, and 0 of 4 | Several could lag at once, and the standbys were then no longer spread. In a model, the worst heir of a dead relay had 56 rooms where it may have 40. |
| Only one that is slower than *all* others, and as a quarter full (b4fd776). | 1 of 1, and 0 of 1 | The reserve is as it was. But the link filled with the room that was already there. |
| And a relay's rooms go to their standbys, until those are a quarter full (1507217). | 0 of 7, and 0 of 6 | The sign goes when the room does, so the room came back: 14 moves in two minutes, in a model. |
| **And a lag must last 400 ms, and is remembered for a minute.** | 0 of 3, and 0 of 6 | At most 3 such moves of a room. But a relay that lagged by chance hides a narrow one for that minute ([finding 34](audit.md)); if the newer displaced it, two narrow links would pass their rooms to and fro. A burst of 215 rooms puts 180 on each of two relays, where three had 144. |

Two drafts of that last rule failed their tests. A lag that had to last 500 ms moved only 5 rooms of 6 in time, and a node that had limped was given no rooms for a minute after it healed.

`random-295.yaml` then failed one run of three, having passed for long. We infer that moving the other rooms off a slow relay kept those that had asked for it from falling behind until after 3 s, and so from being rescued
while the fault still excused it. Such rooms now leave too, once the relay is slow and not merely lagging. The next four runs passed.

It is a head start and no cure. `narrow-relay.yaml` is the same file with rooms that ask for that relay, and **it fails** in most runs. So would a busier cell. We see two ways to lose nothing even then, and built neither. Speakers could
send to both relays, which doubles every uplink. Or they could send their last second again at each move, which no browser does, and which in a storm is a second of 12,000 speakers at once.
