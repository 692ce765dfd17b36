# How much can the lab drive on the machine that also runs the servers?

## The problem

A run is invalid if the lab is more than 20 ms late at p99. `storm.yaml` asks it for 13,200 speakers and `crowd.yaml` for
51,000 viewers, beside all the servers, and neither file gives anyone cores of their own.

## What we ran

On a 32-core virtual machine that ran nothing else, one run each. Cores are averages over the judged time.

| scenario | commit | lab | relays | mixers | control | edges | lab's lag | verdict |
|---|---|---|---|---|---|---|---|---|
| crowd | 10f02bd | 8.5 | 1.1 | 0.4 | 1.1 | 7.6 | 13 ms | passed, no stall |
| storm, 1,000 rooms | a460f71 | 7.2 | 3.6 | 1.7 | 1.7 | 1.6 | 7 ms | passed, no stall, speaker gap 1,069 ms |
| storm, 1,300 rooms | a460f71 | 10.9 | 4.9 | 2.1 | 2.1 | 1.5 | 44 ms | invalid |
| storm | 10f02bd | 15.7 | 7.4 | 1.2 | 1.7 | 1.4 | 60 ms | invalid |
| storm | 17b069d | 15.4 | 4.7 | 1.5 | 2.5 | 1.6 | 49 ms | invalid |
| storm, workers pinned | 17b069d | 14.8 | 5.6 | 2.1 | 2.5 | 1.5 | 51 ms | invalid |

Before those, the whole storm was invalid on 22 cores of a busy machine, which were full from about 1,400 rooms on. In the
run of 1,300 rooms the virtual cores waited 528 s for the host's, which is 3.6 cores, so the limit may lie higher.

**`storm.yaml` has not passed at its full size.** The invalid runs also broke most promises about time, and in three of
them a few packets of sound were mixed out of order; the mixer has since been changed for that. The load is highest at the
end of the ramp, when 660 handshakes a second come on top of nearly all the rooms. Once the lab is late, requests for
repair add to the load, and it does not recover. The whole storm needs its load on other machines (`--cluster`).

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

What is left is flat. No function takes 3% of the machine, and nearly half of the lab's time is the kernel's: a thin speaker
has too few packets for any two to share a system call.
