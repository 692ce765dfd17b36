# What does the simulation run, and what did it find?

**The rule.** `internal/sim` runs a cell of twelve nodes for 27 s of virtual time in about 0.1 s, and a seed replays exactly. Each seed has 14 s of
trouble. The never-excused promises are checked at every write, and 10 s after the trouble ends the cell must have recovered. `make test` runs 200
seeds of each family. A few seeds in a thousand still fail: see [what is left](#what-is-left).

    go test ./internal/sim -run Seeds -first 200000 -seeds 10000 -timeout 1h
    go test ./internal/sim -run Seeds/overloads -first 490 -seeds 1 -v    # a transcript

Two more families add cold starts, lost disks, deletions and recoveries. [The commit log](commit-log.md#the-simulation) describes them.

## What is real in it

The seats; control's batcher, health monitor, admission and planner; the retry budget and backoff; the mirror; capture times, on the relay
(`capture.Connection`) and on the mixer (`capture.Estimator`); the mixer's rooms, alignment and order of cutting; the publisher; the index; and every
transaction of the ledger. Code that blocks on the ledger or the stores runs unchanged, as a coroutine. The ledger is its twin in memory, which a test
holds to real etcd's answers on 500 random transactions.

The drivers, disks, forwarding and codecs are models. So are the API client's hedging loop, the ledger client's timeouts and control's shedding, whose real code
is made of goroutines and timers. The simulation therefore says nothing of how a starved relay sheds video, of the order of request classes, of how a mixer chooses between two
trunks, of repair between stores, or of etcd's members, which have [tests of their own](members-never-resume.md).

## The two families

In both, six rooms open, seat changes race and are hedged across control nodes, and the stores declare any uncommitted pack void at once. Speakers have
clocks of their own, and links with queues of up to 3 s in each direction.

**Faults.** Up to 16 that overlap freely: crashes, pauses, cuts in one or both directions, elections, messages that are lost or up to 2 s late, and steps of a
node's room clock by up to 30 s. Work is free, and clients retry every 400 ms and never hang up.

**Overloads.** Up to four leave their victims between 1% and 50% of their speed: the ledger, one or all control nodes, or one, two or all relays, mixers or stores. One
lasts until the trouble ends. A third of these seeds have faults too. Added latency could not feed itself, so each CPU and disk is a queue with a finite rate,
from which nothing is ever removed: a request that was abandoned or repeated still costs its time. The ledger is about a third busy, and a full relay or mixer half. In
half of the seeds admission has a cap of one or two rooms a node, and in the others it goes by its prices and its brake.

| check | holds when |
|---|---|
| `content` | As in the scenarios. The 80 ms between speakers are judged in the overloads, where half of the links are good. |
| `containment` | With no fault, no room is taken from a relay or a mixer that was never slow and that control has marked degraded or down. |
| `mix_complete` | With no fault, and no slow relay or mixer, no recording skips. |
| `progress` | After 10 s every request has been answered, and every feed is within 1.5 s of live and holds every frame of the second before. |
| `live_nodes` | After 10 s every room has a running relay, standby and mixer. |
| `prompt`, `admission` | After 10 s a seat change in each room is answered within 1 s. So is a new room, which is admitted. |

## Planted bugs

They are planted around the real code, which has no switch for them.

| bug | the check that breaks | found by, of 200 seeds |
|---|---|---|
| no epoch compare | `ownership`: an old epoch writes after a new one | 25 |
| no seat compare | `absent` | 30 |
| announce before durable | `saved` | 200 |
| a timed-out commit taken as failed | `saved`: the pack is disowned and collected, though announced | 88 |
| no compare of the admissions | `capacity` | 94 |
| an opening that is acknowledged and lost | `capacity` | 123 |
| no new standby | `live_nodes` | 45 |
| clients have no budget, and control sheds nothing | `progress`: requests are unanswered 10 s after the overload | 57 |
| a slow transaction is given up after 300 ms, and sent again | `progress` | 4 |
| a mixer's heartbeats wait for its commits | `containment` | 25 |
| cutting waits for commits | `mix_complete` | 11 |
| control's backoff never ends | `prompt` | 47 |
| control remembers each node's worst lateness | `admission` | 15 |

The two retry storms are overloads that outlive their cause, which shows that the model can have one. Stamping the host's packets 120 ms late, by hand,
broke the 80 ms in 43 of 50 seeds.

## What the overloads found

With all of these fixes, 1 of seeds 0 to 999 fails. The last column gives the count with one fix taken out again.

| defect | fix | failures without it |
|---|---|---|
| A failover left a mixer with twice its rooms, beside an idle one, and its feeds 2 to 6 s behind for ever. Rebalancing needed a difference of three rooms, and was slow. | A node that is too full gives rooms away at the full pace, to any node where they fit. | 10 |
| A room whose commit a slow ledger had refused was cut again ahead of all others. They waited, and the healthy mixer was marked degraded and lost rooms. | After any resume a room gives way, as it already did after a takeover. | 5 |
| With all stores slow, a mixer that had not saved for seconds still reported its last quick save. That made a healthy mixer look like the only slow one. | A save's latency is forgotten after a second. | 2 |
| A mixer that was merely behind reported a backlog, which keeps rooms from being moved off it. | A backlog is over 2 s of parts that are cut and not committed. | 2 |
| An evacuation asked whether the target was full, and not whether the room would fit. | It counts the room's weight. | 1, so this rests on reading alone |

Fresh seeds found one more, in 5 of 13,000. A speaker's first receiver report happened to be quick, and set the least RTT, but the next one replaced its bounds before any packet had come.
The speaker stayed out of the feed for 6 to 10 s, until another was as quick. The quicker report is now kept.

Wrong guesses. We blamed the backlog flag for the overfull mixer, and fixing it cured none of those seeds. Three kinds of failure were the new model's own, and were corrected in it: a relay's
cost grew with a room's speakers, which a cap on rooms does not see; without a cap, nodes were far smaller than admission was told; and the model's mixer did not subscribe while its claim
was unanswered, as the real one does.

## What is left

| seeds | faults that failed | overloads that failed |
|---|---|---|
| from 100,000, before the fix of the first report | 3 of 5,000 | 23 of 8,000 |
| from 200,000, with the fix in 074ded9 | 0 of 10,000 | 29 of 10,000 |

None broke a never-excused promise. In 2 of the 29, a healthy mixer was marked degraded while one of its rooms was catching up. The model's coarse parts, of 125 or 250 ms of CPU
each, may be the cause; that is not shown. In the other 27 the ledger had under 6% of its speed, and a feed was late or skipped. In three of those the room had changed mixers meanwhile.
One seed of the first run lost video for 520 ms after a rebalancing move, where 400 ms are allowed.

The other 24 are one [known issue](../docs/known-issues.md#a-feed-that-has-fallen-far-behind-takes-as-long-again-to-be-live). The ledger needs seconds for each transaction, a kick or a mute
gets through before the room's seat check does, and 10 s or more of parts are refused. A half-busy mixer needs as long again to cut them anew. It is then either still behind after 10 s, or skips the time that this took.
The simulation makes that far likelier than a real cell does: its rooms have over ten times the scenarios' seat changes, one of them is half or all of a mixer's load, and
its control does not wait 500 ms for the mixers after an outage.

The request that is refused could clear the parts for their second cut, since any later kick comes after their capture. That would bound the work by the ledger's latency. It is not built: under a wrong clock a
second cut may take in frames that the first did not have, so `absent` would rest on a clock unless the aligner were kept from them.

We tried smaller changes on 400 seeds in which only the ledger is slow, at 1 to 7% of its speed for 10 to 14 s. Nine failed. None of these is kept, as none removes the cause:

| change | seeds that failed |
|---|---|
| the model's control rests between slow rounds, and waits for the mixers after an outage, as the real one does | 11 |
| control waits 500 ms between a slow read and its write | 11 |
| it waits for as long as the read took | 4 |
| seat checks overlap | 5 |
| a check also reads the head, so that it can refuse a room whose commit is unanswered | 6 |
| all of these but the longer wait, and every held-up room is checked | 3 |

The transcripts show why. A kick refuses all that was cut while it waited in the ledger, and all that is cut until the mixer has an answer. With calls that time out after 5 s, that is 10 s, and no request
may have been answered that could clear any of it. Parts that were cut after the mixer heard of the kick are sound, and are dropped only because they follow the others. Keeping them would halve the work, but
needs a second cut that ends on the same cursors as the first.

Real mixers may be 92% full after a failover, and not half. By arithmetic, mixers that were all starved for long enough to be 7 s behind are live again within 10 s only if they are under about 60% full.
The simulation does not draw that case.

## What the faults found, in the first round

Of the first 200 seeds, 10 failed. Crashes, pauses, cuts and lost answers broke nothing. Every failure came from a step of
a mixer's room clock. That is harsher than a step of the wall clock, which the room clock ignores, but it can happen: the
room clock steps when two halves of a cell have started from different times.

1. **A muted speaker was mixed.** After an unmute, the mixer admitted what was captured from "now" on. With its clock 2 s
   behind, and a relay that had missed the mute, that took in the muted time. So `absent` rested on a clock. Now a stream
   carries the spell under which the relay accepted it, the mixer admits only the present spell's streams, and the relay
   drops what was captured before it learned of the unmute, judging by one clock alone. The model of the relay had
   forwarded everything; it changed with the real one, and now goes by its own mirror, however stale.
2. **Frames repeated.** On jumping back in time the mixer forgot its cursors, in case the whole cell's time had gone back.
   If only its own clock was wrong, it then mixed the same frames again. This took 1,500 seeds to show clearly (23 of them).
   The cursors now stay, and a frame counts as newer if it is older than any replay can be.
3. **Feeds stood still** for as long as the step: the publisher's next pack was due 30 s later. So was a speaker's entry
   after an unmute. Reading control with that in mind showed the same in its sweep and in its count of silence.

After those fixes, seeds 0 to 19,999 were run once, and none broke a promise. They took 5 minutes on five threads, and held
159,532 faults, 2.4 million parts, 1.4 million seat changes, 30,683 takeovers, 99,002 refused commits, 1.5 million
transactions whose answer never came, 10,230 jumps over an outage and 470,905 copies of packs collected.
The same seeds passed again an hour later, on commit `032ab41`.
