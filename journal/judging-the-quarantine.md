# How the lab judges the quarantine

**The rule.** `kept` excuses the frames at the edges of on-air intervals by time. A further clause demands each of those that reached a live relay in the feed, a track or the quarantine. The quarantine pays nothing that the older clauses demand. `absent` also demands that only the operator gets the quarantine, and that on a good link with no fault it has nothing from over 1 s off air. [scenarios.md](../docs/reference/scenarios.md#the-edges-of-on-air-intervals) has the definitions.

## The problem

The lab excused the 1.5 s before a revocation, 700 ms and three round trips after going on air, and the 2 s after an unmute of video. A server could lose all of that and pass, and e6d77022 did lose some of it:

| e6d77022's servers | breaches of the new clause | of the older ones |
|---|---|---|
| `small-steady.yaml` | 18 | 0 |
| `small-backstage.yaml` | 24 | 0 |
| `stalls.yaml`, seed 601 | 430 | 0 |

## The choices

| question | kept | against |
|---|---|---|
| When is a frame surely on air? | From the answer to what put its speaker there, until the request that takes them off. | From request to answer would demand frames that a server may rightly call off air. |
| Which frames? | Only those that the older clauses excuse by time. | Every delivered frame on every link would also demand the video that an overloaded relay sheds, which is a stated limit. |
| Must saved video decode? | No, but one place must have all its bytes. | The quarantine has no frames from before its own, since those may be from off air. |
| Which frames "still awaited their verdict" at a relay's death? | Any that no listener received, for 30 s. | A client cannot see a queue. Excusing the frames that a listener had too would be simpler, but those have had their verdict. |
| Is the lab's own kill after the run such a death? | Only for what a link that is not good delivers from 1.5 s before the room's end, or at a relay that may have missed the end. | Waiting before that kill would weaken `saved`. Always counting it would excuse the last 30 s of every run. |
| A server without the route | It has an empty quarantine, and so breaks the clause. | Excusing it would pass a build that had lost the route. |
| "No fault" | No node has one from 10 s before the frame until 30 s after it. | Faults of the room's own nodes alone would be stricter, but a fault of control or of a mixer also delays a verdict. |
| "A good link", when the lab lags | The link is not good within 2 s of a frame that the lab delivered over 100 ms late. | Going by the link's settings alone failed four of ten runs in which the lab had stood still for a second. A run that is only invalid must not read as a leak. |

## Recording every delivery

Only stalling links were traced before. Each frame cost an allocation, a map look-up and two writes to cold timelines. A delivery now travels by value behind its frame's last datagram, and joins a list in the connection's warm memory. The observer gets that list once a second.
Working out the arrival when the frame is sent would be cheaper still. But a lab that lags would then date arrivals too early, and overloaded runs are where `kept` matters most.

We ran 120 rooms of `main.yaml` for 15 s with no faults, with each lab in turn, against the same servers on six cores of a busy machine. The host's noise moves every role alike, so the relays' cores serve as the scale. The cost is within that noise.

| lab | its cores | as a multiple of the relays' |
|---|---|---|
| before | 1.54, 1.83, 1.82 | 1.09, 1.14, 1.15 |
| with every link traced | 1.77, 1.65, 1.84 | 1.13, 1.11, 1.15 |

Only the first of those six runs was valid. The others lagged 21 to 47 ms at p99, with either lab.

## What went wrong on the way

- An old control node answers the route with a bare 404, which the API's client takes for a wrong URL and repeats for 30 s. The first run against e6d77022 therefore failed every read-back.
- The bound never fired in its first tests. Its record embedded an unexported type, which gob leaves out.
- The first version counted no backlog as waiting at the lab's last kill, and failed `tunnels.yaml` for speech that came a quarter of a second before its speaker hung up. The second excused only what was over 500 ms late, and failed on a long link, a capped one and the tail of a stall. Rooms that ended earlier in that run had all such frames.
- A frame that was captured a moment before a rebind can leave from the new port, which the relay does not know yet.

[The runs](runs/the-stricter-lab.md) have what the clauses found.

## The simulation

Its mixers are the real ones, and its relays have no queue. So it checks what mixers quarantine: the last 1.5 s before a revocation, which it used to excuse. In 200 seeds of each kind of trouble they quarantined 35,000 to 61,000 packets, and lost none. With their quarantine turned off, each of the first six seeds broke `kept`.
