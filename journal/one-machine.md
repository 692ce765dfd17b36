# How much can the lab drive on the machine that also runs the servers?

## The problem

A run is invalid if the lab is more than 20 ms late at p99. `storm.yaml` asks it for 13,200 speakers and `crowd.yaml` for
51,000 viewers, beside all the servers, and neither file gives anyone cores of their own.

## Where it stands

`crowd.yaml` passes, with the lab at 8 cores and 13 ms late. **`storm.yaml` passes [only on a quiet host](#on-a-busier-host).** At 999335a it [passed its three valid runs](runs/README.md) on a Zen 5, with no stall,
speaker gaps of at most 1,333 ms, 22 to 25 cores in use, and the lab 7 to 11 ms late. **On a Zen 3 an earlier commit passed two of three, and missed the target of no stall**: players
stalled for up to 410 ms, which the promise of 3 s allows. On both, the relays go before the other roles on a shared core.

On the Zen 3 the load takes 24 cores, and 28 at the end of the ramp, where about 26 can be used without waiting. So the end of the ramp and
each takeover are short of CPU, and a host that is busy with other guests decides the run.
[a-cheaper-lab.md](a-cheaper-lab.md) and [a-storm-of-takeovers.md](a-storm-of-takeovers.md) say how we came this far.

## Every run of the storm on the way

Each group of rows with one commit ran in turn on a fresh virtual machine of 32 cores (AMD EPYC, Zen 3) that ran nothing else.
Cores are averages over the judged time. "Waited" is the seconds for which the virtual cores waited for the host's. A short
run has the whole load and ramp, and both faults within 24 s.

| commit | seed | lab | relays | lag, ms | waited | stall, ms | speaker gap, ms | verdict |
|---|---|---|---|---|---|---|---|---|
| a460f71, 1,000 rooms | 8 | 7.2 | 3.6 | 7 | | 0 | 1,069 | passed |
| a460f71, 1,300 rooms | 8 | 10.9 | 4.9 | 44 | 528 | | | invalid |
| 10f02bd | 8 | 15.7 | 7.4 | 60 | | | | invalid |
| 17b069d, and with workers pinned | 8 | 15.4, 14.8 | 4.7, 5.6 | 49, 51 | | | | invalid |
| 6aa9f9f | 8 | 14.7 | 6.3 | 29 | 23 | | | invalid; so was a ramp that we profiled |
| e4a7ea2, short | 8 | 9.9 | 6.6 | 33 | | | | invalid |
| | 8 | 9.7 | 6.3 | 17 | | 2,308 | 2,136 | failed: `live`, `hold`, `mix_complete` |
| 2f9d461, short | 8 | 10.3 | 6.8 | 39 | | | | invalid |
| | 8 | 9.5 | 6.1 | 14 | | 31 | 1,244 | no breach |
| and mixers and control favoured | 8 | 9.2 | 6.0 | 17 | | 0 | 1,331 | no breach |
| 5a29b62 | 8 | 10.2 | 6.1 | 52 | 533 | | | invalid |
| | 9 | 9.4 | 6.0 | 10 | 2 | 119 | 1,180 | passed |
| 9c6d4d2 | 8 | 10.2 | 6.5 | 20 | 60 | 1,327 | 1,372 | failed: `hold`, `mix_complete` |
| | 9 | 10.2 | 6.5 | 22 | 28 | | | invalid |
| **03369e7** | 8 | 9.5 | 6.2 | 11 | 21 | 906 | 1,465 | **failed**: `hold`, at the ramp's end, and 3.6 s at the mixer's death |
| | 9 | 9.6 | 6.2 | 11 | 6 | 410 | 1,247 | **passed** |
| | 10 | 9.4 | 6.1 | 10 | 2 | 99 | 1,455 | **passed** |
| 7347f10, since reverted | 8 | 9.6 | 6.3 | 14 | 3 | 213 | 3,129 | failed: `speaker_delay`, `mix_complete` |
| | 9 | 9.4 | 6.2 | 12 | 2 | 103 | 1,703 | failed: the same |
| | 10 | 9.6 | 6.3 | 12 | 3 | 48 | 1,483 | failed: `speaker_delay` |

At 03369e7 mixers took 3.2 cores, control 2.5, edges 2.1 and stores 1.0. The invalid runs broke most promises about time. In
the first ones a few packets of sound were mixed out of order, and the mixer has since been changed for that. In the one that
waited 533 s, one packet was mixed 301 ms from its capture.

## What we tried

- **Huge pages**: 19% less CPU for the lab. See [huge-pages.md](huge-pages.md).
- **Fewer speakers to a loop.** At 400 a loop, standard speakers kept each loop nearly always busy, and `main.yaml` was invalid
  with six of the lab's cores idle. It is now 200.
- **Workers go first on a shared core**, where we may ask for that and the load needs several of them. A crowd wakes all at
  once, twice a second, and the edges' threads would otherwise keep the lab's waiting. We have no run of the crowd without
  it. It has a cost: when the machine is too small, the servers are starved first, and a run may fail where it would have
  been invalid.
- **Fewer wakings for thin speakers**: half as many loops, each woken every 4 ms instead of every 1. We expected a lot, and
  saw nothing: 12.3 cores before and 12.9 after, at 1,600 rooms in the ramp.
- **A relay fills few loops first**, instead of waking 32 of them for a handful of rooms each: 6.5 cores before, and 5.3 and
  6.1 after, at the same point. But with loops a third full the overload was worse, so they are now filled to a quarter.
- **Each worker on six cores of its own**, for the sake of the caches: 11.1 cores against 12.9 at that point. That run also had
  less trouble from the host, so it shows little, and we did not keep it.
- **A smaller favour for mixers, control and stores** (`7347f10`). One short run had promised no stall. At full length the
  stalls were shorter, but in all three runs some bystander fell under 95% just after the relay's death. We take it that the
  surviving relays then lacked the CPU, though the failed runs do not prove that, and we reverted it.

What is left is flat. Opening 55 rooms a second costs about 5 cores, across control, the relays and the lab, and Go's
scheduler about 2.5.

## On a busier host

Hours after its three passes, the same Zen 5 needed 25 to 29 cores for the storm, and d4db803 itself no longer gave a valid run.

| commit | seed | stall, ms | verdict |
|---|---|---|---|
| f737c81, beside other work; and alone | 8, 8 | | both invalid |
| d4db803; 9db0d67 | 8, 8 | | both invalid, with the lab 30 and 68 ms late |
| cc3fb82 | 8 | 300 | failed: stalls at the ramp's end |
| thin rooms tick every 80 ms (01606a7, and just before it) | 8, 8, 9, 10 | 381, 690, 2,496, 207 | three failed at the ramp's end, one of them at the mixer's death too; 10 passed |
| and edges read heads in parallel | 8 | 416 | failed after the relay's death: two speakers missing from the feed, a bystander at 94.8% |
| 015afdf, with a tick of 50 ms again | 8, 9, 10 | 1,356, 844, 1,322 | all failed: holds of 3.0 to 5.1 s at the mixer's death. In 10, a bystander was missing from the feed for 0.9 s |
| **464c375**, which waits longer for a replay | 8, 9, 10 | 276, 289, 550 | 8 and 9 failed after the relay's death; 10 passed |

- **The ramp's end was the edges.** We took it for a lack of CPU, but five cores were idle. A mixer cut its parts 80 ms after they were due, and yet they were
  announced 400 ms later than usual. An edge read its heads one request after another, 32 a second, and the ledger had come to take 33 ms for each. It now has
  eight under way, and none of the seven runs since has broken a promise there.
- **A longer tick for thin rooms** saved the relays 0.6 cores, for 28 ms at p99. That is too near the limit when a relay dies, so we went back.
- **The holds at the mixer's death** were mostly of a feed that ran on with nobody moving. By our reading the successor gave up on its replay after 2 s, when that had
  only to wait its turn. With 4 s, none of three runs broke a promise there. A review found that the longer wait was not given to a standby's replay, and was given
  to a relay that does not know the room. Both are mended.
- **The rest came after the relay's death.** In four of the last seven runs, a speaker or two were missing from the feed for about a second, or were
  mixed out of step. Those were [two bugs](capture-times.md) that a stalling core brings out.
