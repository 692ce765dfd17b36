# Who may make the third keyframe request?

## The problem

A speaker may get three requests in 3 s, and has two relays. Each had one, and the primary had the third. But two relays can both think
that they are the primary, or follow each other as primary within 3 s, and [three patches](unmuting.md#after-a-planned-swap) had each left a corner ([findings 9, 13, 15 and 16](audit.md)).

So we first wrote two sweeps, in virtual time, with a speaker who makes keyframes only when asked and at a move.

- **Calm.** Each seed has 30 random moves, mutes, restarts and placements, which each relay hears of alone. Both relays want a keyframe for most of the time. Links are clean, good or poor.
- **Unmutes.** One unmute, or the last of five in a flurry, with a drain from 3 s before it to 1 s after. There are 1,500 seeds of each kind.

## The options

| | seeds with four requests in 3 s | one unmute | with 5% loss | a flurry | with 5% loss |
|---|---|---|---|---|---|
| The primary has the third (999335a) | 172 of 500 | 0.63 s, 0 | 1.17 s, 0 | 1.77 s, 6 | 1.93 s, 14 |
| Each request is paid for with 1.55 s of the speaker's presence, and relays tell each other nothing (22bd54d) | 0 of 120 | 1.20 s, 0 | 1.40 s, 8 | 1.26 s, 0 | 2.21 s, 18 |
| **Whoever knows that the other has made one at most** (7097231) | 0 of 6,000 | 0.63 s, 0 | 1.18 s, 0 | 1.24 s, 0 | 1.53 s, 5 |

Each cell has the p99 of the wait, and how many of the 1,500 took over 2 s.

The second was our favourite, since it needs no message at all. But a relay that a speaker has just come to has nothing to pay with, so a request that is lost
just after a move is repeated at 2.6 s. It failed the existing test of a swap, and the test was right. By reading, it also makes a join wait whose first packet is lost.

The third keeps its idea, that only the relay to which a speaker sends can ask them, and drops the roles.

- A relay may always make one request in 3.1 s.
- It may make a second if it knows that the other has made one at most. Four requests would be two from each, and the last of them would break that.
- It knows that of the time for which the speaker has been with it, or off air. The other's word can reach further back, and is kept once heard.
  Without either it waits, so a cut costs time and never calm.
- A relay that gets a post in a running room asks nothing for 3.1 s, and its word begins then. So no window has requests from three relays, or from one that has forgotten its own.
  Control waits 2 s before it swaps a new standby in, so that costs a planned move 1.1 s at most.

The word used to be the time of the later request of a pair. It is now that of the earlier, which is all that matters, and 1.55 s sooner.

## What the sweep found in it

The first 120 seeds passed, 9 of 1,500 did not, and after those were mended one of 5,000 did not.

- Resends kept a stream running at a relay that the speaker had left.
- A speaker who was away for less than 300 ms of a spell was not missed, and both relays made their second request at once. A second now waits until
  the speaker has been there for 450 ms. With 300, a poor link's jitter got through.
- That wait at first held up the other's word too, and two clean flurries of 1,500 took over 2 s.

## Runs

`unmutes-and-drains.yaml` and `small-failover.yaml` passed at e127ac2, and again at 7097231. They say little of this rule, as the lab's speakers open an unmute with a keyframe and were not asked at all in the first two.
The audit's are asked. Its seed 72 passed at 7097231, and the longest wait of 99 unmutes was 1.59 s. We had stopped a run at e127ac2 in its first minute, to change the code.

## What is left

- A lost request in a flurry can still keep a stock encoder's picture away for over 2 s: 5 of 1,500, and 3.7 s at worst. The limit leaves no request to spend.
- By reading, four requests are possible if a relay that has lost its post keeps a speaker for seconds after its successor was appointed, and asks twice.
- The same holds if one has missed a mute, asks twice a speaker who goes on sending, and they reach the other within 300 ms of the unmute.
