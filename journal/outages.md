# What does an outage of control or the stores cost the recording? Nothing

**The rule.** A mixer cuts every room on time whether or not it can commit, and keeps the encoded parts: 40 s of them in memory, and [the rest on disk](bugs/only-40-s-of-an-outage-were-recorded.md). Twice a second it reads
whether anyone has gone off the air in the rooms that are held up, and a part that passes this *seat check* can no longer be refused. When the outage
ends, the rooms commit their backlogs in turn, over at most 5 s. Viewers who are far behind jump to the live end. Nothing is left out for their sake.

## The problem

A room used to stop after six uncommitted parts, and skip to the present afterwards. After an outage of 5 to 7 s it also left out one second on
purpose ([below](#a-viewer-who-arrives-in-a-pause)). The lab excused all of that until the definitions changed. With the new ones, the build at 108a10a
had 56% of the frames of `outage.yaml` in its recordings. (That run shared its cores with a compiler, and was invalid. The valid runs before it had
excused a third of all frames.)

## What to keep

| | |
|---|---|
| The packets, to be composed when the outage ends | The mixer would owe 20 s of its whole load at once. At 70% busy that takes 47 s (calculated). Not built. |
| The parts, on the mixer's disk | It would outlive the mixer's restart, but mixers have no disk to size, watch or stamp. Not built. |
| **The encoded parts, in memory** | The work is done on time, and only saving is left. It takes 160 KB a second for a standard room. |

The publisher now owns each part until it is committed. That also removed a case: the one store that is left sees the first packs of an outage
and voids them after 5 s, which used to make every room compose its parts again. Now the same bytes go into a new pack.

## Kicks, mutes and endings

A commit is refused if anyone has gone off the air since its parts were composed. While only the stores are down, that happens in most of
`outage.yaml`'s rooms.

| | |
|---|---|
| Compose the backlog again without that speaker | The scenarios allow it. But a guest who speaks and then mutes loses the speech, a show that ends loses its last 20 s, and most rooms are encoded twice. It remains as the fallback. |
| Date each kick, and keep what was captured before | Safety would rest on two nodes' clocks. Not built. |
| **Make the commit's comparison early, by a read** | A read that began after a part was composed, and finds no exit, proves that any exit came after the capture. It needs no clock, and costs one read for 100 rooms. |

While control is down no read succeeds, and no kick does either. When it returns, the two race. So a control node that has seen the ledger away for 2 s lets
its queued changes wait 500 ms. If the mixer loses all the same, the fallback applies, and no promise breaks.

The simulation used to demand that a speaker be on air when their part is *committed*, and 36 seeds of 200 failed that. It now demands it of the
moment when the part is *composed*, which is still stricter than the promise. It still finds a commit with no seat comparison.

## Why speakers were late when control came back

`outage.yaml` sometimes broke `speaker_delay` for a few speakers. We guessed at a false verdict on a relay, and at clients that hear of an unmute late.
The records showed neither. All the late frames were captured in one half second, in every room at once, before any client had been told anything. Sampling
each role's CPU showed the machine's nine cores full, and the relays getting 0.6 of a core where they need 1.1. Two loads met there:

- **Viewers' retries.** An edge without the ledger refused at once, so 1,500 viewers made up to 15,000 connections a second for the whole outage. That took 2.1 cores
  at the edges and 3.3 in the lab. An edge that has been without the ledger for 3 s now takes 500 ms to refuse: 0.65 and 1.8 cores.
- **Everything resumed together.** Every room saved its backlog, and then every viewer downloaded the live end, in the same second.

| the build | video frames late, of 5.8 million | `speaker_delay` |
|---|---|---|
| 108a10a, two runs | 1,387; 4,447 | held |
| 108a10a, with four outages of control (invalid) | 11,815 | held, at 95.9% for the worst speaker |
| backlogs drain together, at 8 times real time (invalid: the lab lagged from before control's return) | 105,503 | 235 breaches |
| and slow refusals | 22,236 | **6 breaches** |
| **and rooms drain in turn** (c23432e), two runs | 76; 58 | held |

Taking turns spreads the viewers' jumps too, and the average room is live sooner than if all shared the same 5 s. The price is that the last room's viewers
wait up to 5 s after the outage, of the 10 s that are allowed. In the last two runs the recordings lacked no video frame of 1.1 million, and 60 and 31 audio packets of 930,000.

## Other runs

| | |
|---|---|
| `outages.yaml`: cuts, kills, pauses and slow disks of up to 20 s, while rooms end and open | Passed, with no video frame missing from a recording. |
| 700 thin rooms on one mixer; control down for 20 s, then the stores for 32 s | No feed skipped time, and the mixer took 1.06 GB. The run was invalid, as other programs used its cores. Three speakers were late, and one lacked 8% of their audio in the feed, 1.7 s after control's restart, so the burst at that size is not settled. |
| `outage.yaml` on a machine with a load average of 400 | The ledger stalled for 20 s with no fault, five feeds skipped, and we stopped the run. The backlog does not cure overload. |

## The watch page

After outages of 5 to 11 s, hls.js in Chromium stayed 6.8 to 12.2 s behind for good: it plays faster only when it is near the live end. The page now jumps when it is over 3 s
behind its place, which no failover causes. It was 2.9 to 3.1 s behind one second after the stores were restarted.

## A viewer who arrives in a pause

**The rule.** If the feed is between 1.5 and 4 s behind the present, a new viewer's first playlist has an `EXT-X-START` that places them 3.4 s behind it, or 0.3 s before the end. From 3.4 s on it [first waits](bugs/a-viewer-who-came-late-in-a-pause.md) for the feed to go on. Such a
pause may stall nobody and have no excuse, but a player that starts its hold-back into it is over 4 s behind: 14 new viewers of 92 were, in a pause of 2 s. The playlist [once waited instead](bugs/a-pause-leaves-new-viewers-behind.md).

All else that we built here served one gap in the old definitions. Only a viewer who was held for over 3 s could rejoin. One who arrived late in an outage of
about 6 s was held for less, started 7 s behind, and needed over 20 s from the fault to catch up at 1.2 times speed. Now such a viewer may jump, as real
players do, and the following are gone. The figures are breaches of `live` in `newcomers*.yaml`, or come from a model: the lab's viewers against the edge in virtual time.

| what we tried | result |
|---|---|
| Nothing | 15 and 40 breaches. |
| A playlist that is far behind waits 450 ms for the next commits | 4, 16, 10. |
| And a 503 while no mixer or too few stores are up | 0, 0, 0. With outages of 5.7 s, 1 and 3 viewers were still up to 0.4 s late: they came before control's verdict. |
| A reload waits until the player is 7.1 s behind, and so rejoins (26abb2d) | Every run passed. It suited only the lab's player, and we took it out. |
| Refuse a feed that stands over 4.4 s behind | In the model, 100 viewers were still late. |
| A new viewer waits for any feed that has stood for 1 s (112de12) | Nobody late, but a first picture took 3.4 s in a legal failover. |
| The wait ends at 3.2 s behind, and the edge reads the mixers' heartbeats (56da74f) | One viewer 0.8 s late; 31 of 125 cases in the model until a second wait was added. A dead edge switched it off, and slow disks were in no heartbeat. Without the wait, three runs of nine failed. |
| The edge refuses from 4.2 s, and the mixer skips from 6.2 s | A first picture took 2.4 s, and one viewer was behind for 21.5 s. |
| The mixer skips to the present from 5.75 s (1a89d4e) | A late answer caused a skip in a legal failover, and those who rejoined were held 2 s longer. |
| It leaves out one second, counting to when the commit was first sent (b4fd776) | An outage of the ledger was counted short: up to 108 viewers of 378 late. |
| Counting to the try that applied (1789423), and then to its answer | Nobody late in the model. It cost a second of the recording, three constants and five exceptions to the promises. |

Our wrong guess was to take the definition as fixed, and cut a recording to meet it.
