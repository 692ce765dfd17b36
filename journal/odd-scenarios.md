# What do scenarios unlike the frozen ones find?

The frozen files put each fault on one role, in one way. We wrote eight that do otherwise, and had `kitelab random`
draw 44. All are small: at most 19 standard rooms, on about two cores. They ran while the code was still changing.

## Written by hand

| file in `scenarios/extra/` | runs, in order | what it found |
|---|---|---|
| `frozen` | failed, passed | A speaker that drew a paused control node took 6.1 s to join. The stream of signals is now asked of the next node too after 400 ms. |
| `harmless` | failed, failed, passed | With 200 ms added to the leader's syncs, changes took 1.4 s. Then: talk that began just before a move between relays lost 520 ms in the feed. |
| `alone` | failed, passed, passed | Two mistakes of the lab's: see [reading-the-promises.md](reading-the-promises.md) and [a-light-viewer.md](a-light-viewer.md). |
| `dominoes` | invalid, passed, passed | The viewer could go back and forth between two dead edges. |
| `odd-links` | failed, passed | The viewer could not keep up on a good link. |
| `splits` | passed | |
| `hasty` | passed, passed | |
| `degraded-badly` | failed, failed, passed | See below. The pass proves little: the follower that it degrades happened to be leading. |

## Drawn at random

Forty passed and four failed. The files of those are kept, as `random-N.yaml`.

| seed | what broke | since |
|---|---|---|
| 2 | Beside one guest with a 400 kbit/s cap, pictures between good links were lost. Listeners asked for the holes in that guest's sound, the relay charged them for each request although it had nothing to send, and their resends ran out. In the relay's own test, 91% of the pictures came in time. | Fixed: 100%, and the file passes. |
| 10 | A join just after a relay's restart took 2.7 s. Offers failed one after another, and by our reading each on a kept connection to the relay's last life. | Fixed, and the file passes. |
| 11 | A mixer with 5% loss towards the other nodes fell behind until viewers stalled. One packet of 49 was also lost: the last of a speaker's first talk spurt, which was too short to show a cadence. | A mixer that limps now loses its rooms, and the file passes. The lost packet is not fixed. |
| 7 | One of two stores is paused, and every feed stops. | **Fails still.** |

The seeds were 1 to 34, 37 to 43, and 45 to 47. For twelve of them (20, 21, 24 to 26, 28, 30, 31, 38, 40, 42, 43) we
ran another file than the seed draws today, because for a while the draw left out cells of two stores. That made the
test milder, and was undone.

On the final code we drew 36 more, seeds 100 to 135, and ran them six at a time. Two failed.

| seed | what broke | what we know |
|---|---|---|
| 100 | One join or unmute of 80 took 2.12 s to show, where 2 are promised. | It failed three runs of three, always for the same speaker and by 2.12 to 2.15 s, but not always at the same moment. They had connected in 0.3 s, so it is an unmute. [A keyframe came too soon, and the request for another was lost](keyframe-requests.md). Fixed, and the file passes. |
| 119 | The only store is killed for 7 s. One room's feed lacks 9 pictures from 0.5 to 0.8 s before that, which is 1.2% of a small group's. | It passed a second run. [The parts in hand could be lost in two ways](parts-in-hand.md), and the record of that run was not kept to tell which. Both are fixed. It then failed two runs of four by one packet, of which [the checker asked too much](corrections-to-the-lab.md#a-packet-cut-in-two). |

## Seeds 200 to 313, and longer faults

We ran each of 114 more seeds once, on seven builds as the fixes came; those from 271 on ran f61cfd8. 101 passed. 307 and 309 were
invalid, as the lab lagged. Eleven failed. We also ran seeds 1000 to 1036 with each fault of 5 or 7 s made 14 s long, so that faults
overlap. Their files are called `stretched-N`. 34 passed, and three failed.

| seed | what broke | since |
|---|---|---|
| 209, 212, 216, 231, 243, 271, 310; 1009 | One of two stores is down, and every feed stops. | As seed 7. Their files are not kept. |
| 218 | After a pause of the only relay, sound was mixed 3.7 s late. | [Resends were taken for a stalled capture](capture-times.md). Fixed, and the file passes. |
| 228 | With the leader on a link of 1 Mbit/s, new viewers waited 2.9 s. | [It noticed too slowly](the-ledgers-own-links.md). Fixed, and the file passes. |
| 295 | A relay's links to other nodes get 30 ms and jitter for 5 s. A room of nine lacks 0.8 s in the feed, from 3.3 s after that. | Control took the room from the limping relay with that much still on the way. [Fixed](health.md#what-came-before), and the file passes. |
| 308 | One control node is cut from one relay. The host of a new room took 3.3 s to connect, where joins have 2. | That node held their offer while it waited for the relay. [Fixed](signaling.md#an-offer-that-meets-silence), and the file passes. |
| 1030 | A control node is cut from the speakers just as one joins through it. The join took 6.4 s. | An offer was given 5 s at one node. Fixed with 308, and the file passes. |
| 1018 | One picture of 98 is missing, taken 33 ms before the end of the last part announced ahead of an outage, in which the room ended. | It was in the next part, which was saved. The only edge was down, and the probe gave up 12 s after the room's end. [The probe now watches to the feed's end](corrections-to-the-lab.md), and the file passes. |

Outages written by hand found more: [the parts in hand](parts-in-hand.md), and [a cut that Raft sat out twice](the-ledgers-own-links.md).
Six others, of 14 s each, passed at once: all relays cut off, or only from the mixers; all mixers; all edges; control from the mixers;
and every relay, mixer and control node paused.

## Seeds 400 to 1639

| seeds | commit | passed | failed |
|---|---|---|---|
| 400 to 439 | 9db0d67 | 36 | 425 and 433 have two stores. 413 and 414 drain the only mixer or relay, which then refused every new room for good, since it could never finish. It now takes rooms until there is another, and both files pass. |
| 500 to 539 | 01606a7 | 35 | 511, 513, 520, 529 and 535 have two stores. |
| 600 to 629 | 015afdf | 30 | |
| 700 to 729 | 464c375 | 30 | |
| 800 to 829 | 177099a | 29 | 824 has two stores. |
| 900 to 959 | e8aa60b | 58 | 914 lost [a first word](capture-times.md). In 921 one picture of a group's 76 was late: a stream's second, which was not asked for until the third showed the gap. Both are fixed, and the files pass. 921 also lacked 5 pictures in the feed, once in nine runs, through [a complaint that was out of date](health.md#what-came-before). |
| 1100 to 1129 | c559b5a | 26 | 1102, 1111 and 1119 have two stores. 1113 had [a first picture of 2.008 s](first-picture.md), and has passed since. |
| 1200 to 1229 | 47da469 | 27 | 1215 has two stores. In 1203 a guest [could not reach the primary](signaling.md#a-primary-that-only-the-speakers-cannot-reach), and took 3.1 s to join; that is fixed, and the file passes. 1206 lacked one packet of 95 while the host was taking cores, and passed at 65ce940 with no fix. |
| 1301 to 1306 | ebcb421 | 5 | 1301 has two stores. |
| 1310 to 1358 | e1d8dda | 47 | 1312 has two stores. In 1334 [the checker charged a failover for a join](corrections-to-the-lab.md). |
| 1400 to 1429 | 5d77e24 | 26 | 1407, 1408 and 1419 have two stores. In 1406 [a narrow link filled up](health.md#a-narrow-link). |
| 1430 to 1549 | 9aa4a79 | 114 | 1482, 1504, 1512, 1516 and 1527 have two stores. 1543 lost [a first word](repair.md#wrong-guesses). That took two fixes, and the file has passed 17 runs since. |
| 1550 to 1609 | 70385f7 | 55 | 1554, 1562, 1573, 1575 and 1605 have two stores. |
| 1610 to 1639 | a1a48f6 | 29 | 1618 has two stores. |
| 1700 to 1756 | 0b4c1d7 | 57 | |
| 1800 to 1839 | 1789423 | 36 | 1820, 1831, 1837 and 1839 have two stores. |
| 1840 to 1869 | 62fc3c4 | 27 | 1844 and 1855 have two stores. In 1862 [the checker missed pictures in a part that it never saw](corrections-to-the-lab.md). |
| 1870 to 1887 | 5e8782b | 16 | 1884 and 1887 have two stores. |
| 1900 to 1929 | a24906b | 27 | 1904 and 1922 have two stores. 1905 is below. |

## What still fails

**`random-1905.yaml`** failed its one run, and is not fixed. Five packets of a group's 394 were late or lost, where three may be. Three were repairs that took 422 to 432 ms. The other two were one packet, for two
listeners: a speaker's last before a planned move. It is in the feed, so a relay had it. By our reading it was repaired after the listeners' slots had gone over to the new stream, and they then had no number for it.
Numbers kept free at each change would mend that, at the price of a hole that mostly never fills.

**`narrow-relay.yaml`** did, in most runs, until heartbeats left the ledger. Its new rooms ask for a relay whose [link is about to fill](health.md#a-narrow-link).

**`degraded-badly.yaml`** may, now and then. At 47da469 one speaker's sound was missing at another for 1.1 s, while the leader was degraded.
By our reading [a mute was told late](a-late-mute.md), which is now rarer. The file passed four runs before that change, and five after it.

**Two stores.** One store down excuses nothing, so a cell of two would have to announce what only one disk holds. It
stops instead, and [has to](two-stores.md). Run three.

## A control node with a very bad network

This failed at first (`degraded-control.yaml`: 20% loss and 150 to 250 ms each way). It still
hears beats, so it keeps its speakers, and tells them of changes seconds late. An unmute took 5.3 s to show at one of
them, and another threw away 1.5 s of a speaker who was back on air. We tried to have a node send its speakers away
when its own beats take over 250 ms and four times another's. In one run they left one such node after 9 s and two
others not at all, probably because a beat that fails is not timed. We did not keep it.

What worked was to time what a node hears, not what it says. Each beat now carries the time at which it was sent. A node that
has heard nothing promptly for half a second, while another control node says that it has, closes its signaling streams.

| a node is behind when | run |
|---|---|
| two windows of 0.7 s in a row hold no prompt beat | failed: the degraded leader kept a speaker for 4.7 s |
| beats have been stale for 0.7 s, and another node's last report is better | passed; but a ledger that is slow for all would have had every node send its speakers away |
| another node says that it is prompt, in a beat sent 0.5 s after our last prompt one | passed, and kept |
