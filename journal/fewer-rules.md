# Which of the servers' timing rules can go?

**The rule.** A time limit has one definition, in the package that owns its cause, and everything that depends on it uses that:
`connlimit` for a port, `ledger.MaxElection` for an election, `fetch.PeerTimeout` for a question to a peer, `room.MoveTime` for speakers
who follow a move, and `retry` for trying again. A rule stays only if we can say what breaks without it.

**The target was missed.** The servers had 252 named durations, and have 216, where we wanted fewer than 190. The work on browsers and on several cells has since made it 224. `go run ./scripts/durations -v` lists them.

## The problem

Replacing health, shedding, cold failover and capture times left about as many durations as before. Most were never in those four mechanisms.
So we read every one outside admission, the commit path and the relay's media path, and asked three questions. Is it a special case? Does another mechanism
do its job? Would a general rule cover it? Where reading did not settle that, we switched the rule off and ran the tests.

## What went

The commits are 4d1954d to 6d9b498. They leave the servers 76 lines shorter.

Rules that are gone, 14 durations:

| rule | what covers it now |
|---|---|
| The ledger's client put a timer on every call, and probed spare members at a pace of their own (`overdue`, `probeSpare`, `breather`) | Every member is probed each 100 ms, or each 25 ms while no leader answers promptly. |
| A leader that had handed over forwarded for a time of its own (`clientsTurn`) | Two of those intervals. |
| The mixer limited its keyframe requests (`keyframeSpacing`) | The relay's limit, which they had to pass anyway. |
| The edge had times to wake stalled waiters, forget a head and expire a layout (`stalledAfter`, `forgetAfter`, `layoutLife`) | A request's own limit, the time for which a head is trusted, and the cache's size. |
| A store worked on a request for four times as long as its client waited (`stallTimeout`) | The client's timeout. |
| A relay's loop threw away a reading of its two clocks if it had been preempted (`maxClockRead`) | It converts one instant to both. |
| A loop published its lateness every 500 ms (`reportEvery`) | Once for each heartbeat. |
| The webhook, the recovery and a failed accept each had a wait (`minHookWait`, `pollInterval`, `acceptPause`) | `retry`'s backoff, which has jitter too. |

One quantity that had been written down several times, 22 durations fewer:

| now | before |
|---|---|
| `connlimit.HandshakeTimeout`, `WriteTimeout`, `IdleTimeout` | 12 constants in the node, the mesh, the member, the edge, signaling, the trunks and ICE-TCP, from 3 s to 2 minutes. The pool's eviction is the defence against a flood, so they only free the connections of clients that have gone. |
| `ledger.MaxElection` | `outOfTouch`, the edge's `readTimeout`, `leaderlessLimit`, `changeTimeout` |
| `fetch.PeerTimeout` | two `askTimeout`s, `witnessTimeout`, `silentAfter` |
| `room.MoveTime` | control's `settleTime`, the relay's `roomLinger` |
| `feed.Replayable` | the mixer's `replayable`, control's `longOutage` |
| `room.AnswerLife` | the ledger's `AnswerLife`, the client's `callLimit` |
| `retry.LogInterval` | `warnInterval`, `warningGap` |
| a segment, the relay's `tidyEvery`, a token bucket's own time to fill | `cpuWindow`, `sweepEvery`, `limiterLife` |

That has a price. A stranger may hold an ICE-TCP connection for 10 s, where it was 5. A relay keeps the trunk of a dead mixer, with up to 8 MB, for a minute, where it was 3 s.
An idle node sends the ledger 30 probes a second, where it sent 12.

**Our wrong guess** was that the ledger's client needed no sign of doubt at all. `BenchmarkPause` freezes the leader 20 times. The median wait went from 273 ms to 339,
since the followers were asked only every 100 ms. Now a probe of the leader that has used half of its timeout quickens the others, and it is 273 ms again.

## What had to stay

Switched off, each of these failed a test or a scenario.

| rule | without it |
|---|---|
| A new viewer's head is read at once, and not with the next poll (`pollGap`) | With fetches of 980 ms a first picture took 1.7 s, and among made-up rooms a first viewer waited 223 ms. Both tests failed. |
| The wait for a feed that has paused (`pausedAt`, `stalledAt`) | `TestAPauseThatStallsNobodyLeavesNoNewViewerBehind`. We had suspected it of serving only the lab's player, but any player that starts in a pause is over 4 s behind. |
| `stockTime`, `lostTimeout` | `TestANewViewerOnANarrowLinkHasOneLongWait`, `TestAnEdgeThatHasLostItsSourcesSaysSoAtOnce` |
| A node that lacked CPU stays degraded while it wakes late (`maxWakeDelay`) | The doubling recovery does not cover it. In `starved.yaml` the mixer was up again after 3 s and got 30 rooms back. Players stalled for 6.2 s, and `live` and `hold` broke. |
| That doubling (`relapseMemory`), `massSilence`, `badDelay` | `TestASymptomThatProvesNothingMovesARoomRarely`, and the other two's own tests |
| `maxSkew`, `stale` | `TestAClockThatStepsOnAShortTripRunsNothingBackward`, `TestAGuestIsMixedAsWellAsTheirTroubleAllows` |
| `longestReplay`, `offerPatience` | Only their own tests were tried. |

Six more were switched off together, in one run each of eight small scenarios. Among them was `maxWakeDelay`, which `starved.yaml` then showed as above. No promise broke in the
eight, except `saved` in two whose read-back never began, because the machine's disk was too full for the restarted cell to admit a room. We kept the other five all the same:

| rule | why |
|---|---|
| A part waits only so long for a former primary (`lastWords`) | In `degraded-badly.yaml` announcements were 2,670 ms apart and players stalled for 412 ms, against 1,374 and none. This rule is the likely cause. |
| Changes wait for the mixers after an outage (`headStart`) | In `outage-of-ledger.yaml`, `mix_complete` had 205 cases to excuse, against 9. |
| An edge without the ledger refuses slowly (`refusalDelay`) | These runs have too few viewers to show it. With 1,500 it [saves three cores](outages.md). |
| `failoverTime`, `doubtFor` | One is for a speaker who moves to a standby that the mixer cannot reach, and the other for a store with a slow disk that answers pings. These runs have neither. |

The unit tests also pass without `lagStep`, `maxWidth`, `formerPrimaryTime`, `maxDrainTime` and `courtesy`, and with `steadyJitter`, `videoSlack` and `BacklogGrace` set to a neighbour's value.
By our reading the first five each have a job that no test shows: a slow ledger would get more reads, unbounded capture times would pass as bounded, [a second could be lost](warm-standby.md), a 40 s backlog
would drain in 13 s, and a takeover would make other rooms late. The last three are not the same quantity as their neighbours. We ran no scenario for these eight.

## The runs

On a virtual machine of 8 cores, one run each, the small ones three at a time.

| | result |
|---|---|
| `small-failover`, `small-zombies`, `small-outage`, `small-disks`, `dominoes`, `frozen`, `splits`, `stores`, `unwell`, `relay-restarts`, `unmutes-and-drains`, `odd-links`, `narrow-leader`, `narrow-relay`, `degraded-control`, `degraded-badly`, `outage-of-ledger`, `outage-with-exits` | passed, before the last two changes of behaviour (e9db127, 06aaae4) |
| `starved`, `starved-relay`, `small-cold` | passed. In the last, announcements were at most 1,399 ms apart; a run from before these changes had 1,307, and was invalid. |
| 1,000 fresh seeds of the simulation | Three overloads failed, which is the [known rate](../docs/known-issues.md#a-feed-that-has-fallen-far-behind-takes-as-long-again-to-be-live). Seeds 50197 and 50766 fail at b9da481 too. Seed 50333 passes there, and now meets that known defect. |
| The end-to-end tests, without S3 | 48 passed. One [failed](watch-page-offline.md), and does so at b9da481 too. |

## What is left

The relay and `rtc` have 74 of the 216, nearly all in the media path, which this work did not touch. We saw these twins there:
`videoPause` and `capture.MaxFrameGap`; a least RTT, with its `rttJitter` and `rttCreep`, in both the relay and `capture`; `deliveryLife` and `handshakeLife`.
Admission's `handshakeCPU` and placement's `connectCost` are one quantity too. Merging all of them would still leave over 200.
