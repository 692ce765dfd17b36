# The lab gave up on feeds that were still growing

**Found by** a trace of [a collapsed storm](../runs/storms.md) that broke `kept` 15 times.

**How it showed.** We ran this on one core, with `--flag control=--admission=off`. After the lab's last restart, we starved the mixer: SIGSTOP for 150 ms, then SIGCONT for 1 to 5 ms, over and over.

```yaml
name: behind
seed: 1
profile: standard
ramp: 3s
duration: 17s
cluster: {control: 3, relay: 2, mixer: 1, store: 3, edge: 1}
rooms:
  - {name: talk, count: 12, speakers: {6: 1}}
faults:
  - {at: 2s, do: kill, node: "mixer:0"}
```

| lab | the mixer's turn, in ms | starved for | read for, in s | `kept` |
|---|---|---|---|---|
| old | | not at all | 10 | held |
| old | 1; 2; 5 | ever | 56; 55; 53 | broke 211; 212; 128 times |
| old | 3 | 75 s | 54 | broke 167 times |
| new | 3; 3 | 75 s | 82; 81 | held |
| new | 5; 5 | up to 110 s | 61; 61 | held |
| new | 2; 5 | ever | 332; 240 | **broke 22 times** in each, with examples from one room |
| new | 2 | ever | about 125 | no verdict: our own time limit ended it |
| new | 2 | 110 s | about 185 | likewise. We do not know why it read on for so long after the starving. |

**Cause.** The read-back had a fixed limit, of 30 s more than the load's length. What a mixer had yet to mix by then counted as lost.

**Fix.** That limit begins again with each further segment that is read of a feed that was behind. Each feed is read only up to where its speakers had stopped, so this ends. The lab warns when it gives up on a feed, and what that lacks still breaks `kept`, which has no new excuse.

**Cost.** An overloaded run can take longer. Across machines, the others wait no longer than before, and then call the run invalid.

**Test.** `TestAFeedIsReadForAsLongAsItGrowsAndNoLonger`.

## What was left

The storm was not run again, so this fits its breaches but is not shown to be their cause.

In both runs with 22 breaches, a feed did not grow for 50 s while the mixer was still starved. Both had rooms that were still open at the restart. In another run, two such rooms did not grow for 36 s while the ended ones did.

We then made 36 runs of 9a62c176 on another machine, with the death at 0.5, 1 or 2 s, turns of 2 or 4 ms, and 55 s of starving. Open rooms were seen in 35. `kept` held in 33, one of which broke `capacity` once.

- One broke it 108 times. The lab gave up on a feed by the time that the starving ended (4 ms, death at 1 s).
- **Two broke it although the lab gave up on no feed,** 3 and 2 times (4 and 2 ms, death at 0.5 s). Their first examples are video in `talk-2`: frames 296 to 299 of speaker 1, from 18.121 to 18.321 s, and frames 291 to 299 of speaker 2, from 18.127 to 18.661 s. They ran side by side while the host took up to 19% of other servers' cores, so a stall of the machine may be the trigger. We kept no logs. That was later traced to [two relays that passed a backlog to and fro](two-relays-passed-a-backlog-to-and-fro.md).

**Role.** Tests.
