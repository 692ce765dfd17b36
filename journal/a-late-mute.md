# Why did a speaker go unheard for a second while the leader was degraded?

**The rule.** A control node closes its signaling streams when it has had no prompt news for half a second, and its member has lately been far slower than another.

## The problem

At 47da469, `degraded-badly.yaml` lost 1.1 s of one guest's sound at their host, from 3.5 s after the leader's links turned bad. That run's
record was not kept. But the seed draws nearly the same changes each time, and another run shows what that room does just then:

| | asked for | the host, on the degraded node, is told |
|---|---|---|
| the guest joins, and is muted | 66.8 s | 68.9 and 69.4 s |
| and unmuted | 68.4 s | 69.4 s |

A client discards a seat once it is told to, and cannot know that the news is old. Had the unmute come a second after the mute, the host would have
thrown away a second of someone who was back on air. We infer that this is what happened.

A node [already sent its speakers away](odd-scenarios.md#a-control-node-with-a-very-bad-network) when another said that it was hearing
promptly. But that word comes in a beat, behind everything else on the bad link. The speakers left after 2 to 6 s.

## What we chose

A member of the ledger times its own link five times a second, so that a slow leader can step aside. Now a node also closes its streams
when it has had no prompt news for half a second, *and* its member has lately been far slower than another. Either alone would be wrong: a
slow disk does not delay the news, and a ledger that is stopped for all leaves nowhere better to go.

We counted the events that reached a speaker over 0.5 s after they had reached the first in the room, and took the longest such wait. One figure is one run, and all of them passed.

| | `degraded-badly.yaml`, of about 1,470 | 20 thin rooms, many mutes, the leader degraded four times, of about 2,770 |
|---|---|---|
| as it was | 24, 22, 18, 20; by 2.4, 3.0, 2.5, 2.0 s | 191; by 5.0 s |
| while the member is outrun | 9; by 2.2 s | 24; by 0.9 s |
| **and for 2 s after** | 1, 5, 1, 7; by 1.0, 0.7, 0.5, 3.0 s | 14; by 1.0 s |

The first try had a hole, by our reading: a leader that hands over throws its samples away, and for a while is not slow by them.

## The price, and what is left

A node cannot tell its own dead links from the death of both the others. So the survivor of such an outage turns its speakers away too, for
up to 4 s. In two short outages that made 174 and 144 signaling requests, where there had been 67 and 71. Speakers were told as promptly as before: 134 events
were late, by up to 2.3 s, against 126, by 3.4 s.

An independent reading found another. If all three nodes are degraded at once, all send their speakers away: 142, 160 and 206 requests in three such runs, where there had been 47, 78 and 147. `calm` allowed 200. The third broke `hold`
before too. We kept the rule, since one bad link is the likelier case.

The failure is rarer, and not impossible. In one run of four, some speakers still stayed for up to 5 s, and we do not know why. With an etcd of the operator's
own there is no member to ask, and only the old rule applies.

`degraded-control`, `small-zombies` and `frozen` pass. `splits`, `harmless`, `narrow-leader`, `outage-of-ledger` and the first two of those passed with the first try.
We ran nothing larger than 20 rooms.

## A later look

Three runs of `extra/late-mute.yaml`, with twelve spells of a bad link, did not show a late mute: at most 5 frames of audio in 67,000 or more were missed. So we changed nothing.
The close of a stream crosses the same bad link as its news, and a client waits out 2.5 s of silence. That may be why some speakers stay, but we have not shown it.

One of the three broke `hold`, `live`, `seat_order` and `calm` in another way. In one spell the ledger committed nothing for 6.6 s, and its leader did not hand over. That run alone had
its folders on a disk that other work was using. We did not trace it.

## A trace

We then logged each stream's events, pings, closes and openings through eight runs of that scenario on three cores, two of them beside 3 and 9 busy loops. All passed. Of 21,500 events, one reached a speaker over 0.5 s after
the first in their room, by 513 ms. In the streams that we read, the close came about 50 ms after the node had found itself behind, and the next stream was open 0.3 to 0.6 s later. So in this scenario the close does not cross the bad link, and our guess does not explain it.
Beside nine busy loops the nodes were short of CPU now and then, and no event was late all the same. We changed nothing.
