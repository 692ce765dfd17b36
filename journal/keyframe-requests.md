# How do two relays keep a speaker to three keyframe requests in 3 s?

**The rule.** Each relay has a local limit, and they exchange nothing (`internal/relay/keyframes.go`). A relay may ask once in 3.1 s. It may ask
sooner only if the speaker has stayed with it for 1.55 s since its last request. Time off air does not end a stay. Four requests would be two
from each relay, and two stays cannot overlap. A request is a FIR, sent three times within one RTT under one sequence number, or
a single PLI if the sender did not offer FIR.

## The problem

An unmute must show within 2 s, and a stock encoder makes a keyframe only when asked. In `scenarios/extra/unmutes.yaml`, 10 of 650 unmutes took over 2 s:
the first request was lost, and the next came 1.55 s later. We repeated an unanswered request after 300 ms and two RTTs, which brought p99 from 2,107 ms to 696 ms.
(Our own clients also open an unmute with a keyframe, 50 ms after it, which made that 438 ms.)

But a repeated PLI is a second request. A pair from a dying relay and a pair from its successor made four in 2.2 s, and every later rule came from
deciding which relay may have the spare one. The [audit](audit.md) found a corner in each of three patches (findings 9, 13, 15 and 16).

## The options

Two sweeps in virtual time judge them. One has 30 random moves, mutes, restarts and placements for each seed, while both relays want keyframes.
The other has one unmute, or the last of five in a flurry, close to a drain, with 1,500 seeds of each kind.

| | seeds with four requests in 3 s | unmutes over 2 s: one | with 5% loss | a flurry | with 5% loss |
|---|---|---|---|---|---|
| The primary may repeat (999335a) | 172 of 500 | 0 | 0 | 6 | 14 |
| A request is paid for with the speaker's stay, with PLI (22bd54d) | 0 of 120 | 0 | 8 | 0 | 18 |
| A relay may repeat if the other has told it, over the trunk, that it has not (7097231) | 0 of 6,000 | 0 | 0 | 0 | 5 |
| **Paid for with the stay, with three FIRs** | 0 of 1,500 | 0 | 0 | 0 | 0 |

We had built the local rule before and rejected it, because it cannot repeat a lost request. Our wrong guess was that loss must be met with
another *request*. RFC 5104 lets a FIR be repeated under its sequence number, and the sender makes one keyframe.

| | at 108a10a | now |
|---|---|---|
| lines of `keyframes.go` | 131, and a message on the trunk | 137 |
| fields of state | 14, on both relays and the trunk | 11, all local |
| named durations | 8 | 6 |

The mixer had a limit of its own on top of these, which has [gone too](fewer-rules.md).

## Why a second request after a swap takes 1.7 s, and cannot take 1

At 108a10a a new primary made its second request within 1 s of a swap, because the old primary told it that it had not just asked twice.
No limit that a relay applies alone can do that. Three checks contradict each other:

1. `TestUnmutesInARowShareTheLimitOnRequests` wants eight requests in 14 s, since each unmute must show within 2 s. So a primary sometimes makes two requests less than 2 s apart.
2. The old limit wants two requests within 1 s of a swap, at least when the old primary has made none.
3. `calm` forbids four requests in 3 s.

Let the speaker move, and the relays swap, just after such a pair. The new primary sees the same packets and the same placement as if there had been no pair, so by 2 it
asks twice within 1 s. That makes four requests in less than 3 s. It does not help to hold back after a recent unmute, which both relays see in the ledger:
the old primary's mirror may be any time behind, so the unmutes that it answers may be older than whatever the new primary remembers.

The 1 s was there so that a request lost at a swap would soon be made good. The FIR's copies now do that, and
`TestAfterASwapALostRequestIsMadeGoodWithinASecond` holds them to the same 1 s, whatever the old primary has asked. The old test allowed 4 s after a pair.
`TestAfterASwapTheTwoRelaysShareTheLimitOnRequests` keeps 1.7 s for a second *distinct* request, and has gained the swap just after a pair.

## What is left

- A lost PLI waits 1.55 s to be repeated, where it waited about 0.5 s. So does a FIR if a burst of loss takes all three copies.
- On a path with an RTT under 50 ms, the copies leave together.
