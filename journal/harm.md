# Rooms move for harm, a few at a time

**The rule in force.** A relay is judged by the share of its packets that wait over 100 ms, and a mixer by how long its parts wait. Slight harm
first only keeps new rooms away. After 3 s the node is degraded, and loses a tenth of its rooms every 3 s, for as long as the nodes that got them stay well.
Severe harm, a cut and a death keep their speed. [The manual](../docs/design/control.md#health) has the limits.

## The problem

A relay or a mixer was degraded when its heartbeats were 10 ms late for 450 ms, and every degraded node lost up to 160 rooms a second for each target.
A host that steals one core delays heartbeats as much, and harms nobody. The limit had an exception for machines with over 10% of steal, and
[a relay with 5% was evacuated](bugs/what-the-large-runs-left-open.md) in a large run. Most steal passes within seconds, and a move is work for nodes that suffer the same steal.

## What we tried

The runs are of the mixer's and the relay's faults from `extra/degraded.yaml`: a link with 5% of loss, 40 ms of delay and 20 ms of jitter. Each is one run.

| | the mixer's rooms left | the relay's left | verdict |
|---|---|---|---|
| before | in the first second | in the first second | passed |
| only the harm that mixers report, and a queue of 100 ms | 1.0 s later | 1.7 s later | **failed `hold`,** by a stall of 12 ms |
| **that, and any loss on a link that has become 20 ms slower** | 0.1 s later | 0.1 s later | passed |

We had guessed that the harm alone would be soon enough. But TCP on such a link works for a second or two before it stalls, and a mixer with no rooms shows no harm.
So rebalancing gave that mixer rooms again, and their viewers stalled. Loss is what tells such a link from a busy host, which delays heartbeats and loses none.
To measure their loss as soon as a relay's, mixers now number their heartbeats, and send each twice.

## Why a tenth, and why the memory

Rooms moved at full speed until the symptom went, and the symptom lags the move by about a second. So a relay that was 5% too full lost up to 160 rooms too many.
A node also looks well as soon as it has few enough rooms. Rebalancing then filled it again, and two late relays passed rooms to and fro.

- We first let any move fill such a node to half of the load at which its harm had begun, and to all of it within a minute. In virtual time, with a relay that could carry 30 of its 50 rooms, one room moved three times in a minute.
- So the planner now remembers the load of the *last* step, and such a node relieves no other at all. A room then moved at most once in the first minute, and at most four times in the next four.

A relay of format 8 reports no share. Its lateness counts as slight from 100 ms, and as severe from 150.

## Under steal

`steal.yaml` on a quiet machine of 32 cores, alternately before (fa795acb) and after, with the seeds 7310 to 7312. All six runs were valid.

| | before | after |
|---|---|---|
| rooms moved before the first death | 0, 0, 0 | 0, 0, 0 |
| longest gap between announcements, ms | 1,287; 1,284; 1,449 | 1,430; 1,416; 1,400 |
| players stalled | never | never |
| rooms refused | **111**, 0, 0 | **20**, 0, 0 |
| verdict | **failed**, passed, passed | **failed**, passed, passed |

So this scenario shows no gain. The lab's bursts stop a node between its heartbeats, and a heartbeat is dated as it is sent, so few were late even before.
The gain is in the cases that the tests in virtual time cover: a host that delays packets, and a node that is only a little late.

Both failures broke only `capacity`, in the ramp, before any steal. The two edges used 0.78 of a core for 2,500 viewers, and more while those arrived.
Admission allows them 0.85, since one may die. That margin is still open.

`extra/degraded.yaml` and `extra/starved-relay.yaml` passed once each on 8 quiet cores, as did `extra/narrow-relay.yaml`, before the mends that are listed at the end.
After those mends, `zombies.yaml` passed with 80 rooms and its faults 12 s apart. `squeeze.yaml` was not run.
A copy of `exposed.yaml` with 450 rooms **failed** `speaker_delay` and `mix_complete`. Its drain went at the full pace and, unlike the original's, ended before the death, so most speakers had no standby yet. We did not run that copy on the old code.
With the death moved 10 s forward, into the drain as in the original, it passed.
In one invalid run of `extra/narrow-mixer.yaml` no player stalled, and the mixer was filled again at once, because its full link had shown as a cut from the stores. Any symptom is now remembered.

## The pace of a drain

A node was given up to 15 rooms a second for each core, and fewer as its own CPU time rose. That says nothing on shared cores, or when control is the bottleneck.
On a nearly full machine, the drain of one relay in a cell of 2,100 rooms had begun an overload that was still there 90 s later.

A move now costs more tokens while work waits longer than usual on any node that the move loads, down to 2 rooms a second. A room that lacks a standby does not wait for that.
We chose the waits by a trace of a drain on 8 full cores. The receiving relay's own lateness hardly moved, from 6 to 18 ms, but its timers' delay tripled, and control's heartbeats waited 12 ms in place of 1.
We did not go by the machine's idle time, which programs of idle priority would use up.

**We could not reproduce the overload at a quarter of the size.** On 8 cores, with admission off and the old pace, drains of 520, 580 and 660 thin rooms broke no promise, though the second run was invalid.
With the new pace and 660 rooms, the drain broke none either, in a run that its ramp had made invalid. It took 32 s where the old pace took 23, so the pace did yield on a full machine. That this prevents an overload is not shown.

## Found on the way

- A relay on a bad link stalls now one of its trunks and now another, and the mixer at the far end was evacuated for that, before and after this change. The trunk of a degraded relay now counts against no mixer.
- A node that had lacked CPU stayed degraded while its timers were 3 ms late. Under lasting steal that was for ever. Its timers must now also be twice as late as another node's.
- An independent check found that one good report restarted the 3 s, so a relay that was late for 2.6 s of every 3 kept its rooms. Time with a symptom now counts up, and time without counts down.
- The same check found that relief stopped for as long as the room clock had been set back.
