# How does a seat change get one answer, with no leader?

**The rule.** Each room keeps its recent answers beside its seats, and a change compares both in one transaction. So any control node may take any change, and a repeat gets the first answer.

## The problem

Seat changes must be linearizable, answers included, through any control node. A client
whose node falls silent asks another after 400 ms, so the same change is often in flight
twice, and a transaction that timed out may still land. Joins and new rooms must not
overshoot the cell's capacity together either.

## The options

Only the last was built. The others' figures are calculated, for 20,000 rooms that make
four changes a minute.

| | why not |
|---|---|
| One elected desk | Its election would come on top of etcd's, and a lease cannot fence it. |
| A key in etcd for each idempotency key | 160,000 keys for two minutes of memory, and a sweeper or leases to remove them. |
| The answers inside the seats' record | A refusal would change the seats' revision and fail the mixer's commit, so a guest could stall the feed by asking for nonsense. |
| Decide from the mirror, and only write | It saves a round trip, but every node would mirror every answer. |
| **Read the rooms, decide, write by compare-and-swap** | Two round trips. |

Each room has one record of its recent answers beside its seats, and a write compares
both. That makes an unknown outcome need no code of its own: the next round reads the
record, and finds the answer or not. If the first write lands later still, its compare
fails or makes the second's fail. The record goes when the room goes.

Refusals are recorded too. Otherwise a join that one node refused as `full` could be
granted a moment later by a slower try at another. The exception is a refusal that stands
for good (a kicked guest, an ended room), so a kicked guest cannot make us write.

A room's id is a keyed hash of its idempotency key, so opening a room needs no record at
all. What remains: a try that was refused at capacity can be overtaken by a slower try of
the same key, which leaves a room that only the operator's list shows.

Capacity is fenced by one empty key. Whatever takes capacity writes it, and compares that
nobody has written it since the revision of the mirror from which it was judged. Kicks,
mutes, and the joins that a room announced when it opened take nothing and never touch it.

## What it costs

On a busy shared machine, a short `zombies.yaml` at 120 rooms (about 90 changes a second, two in
five of them racing through different nodes) had a change answered in 6 ms at the median
and 23 ms at p99. In `overload.yaml`, with 1,000 rooms asked for in 3 s, every refusal came
within the second that is allowed.

Under the cell's lock, with 20,000 rooms on 30 relays and 10 mixers (`BenchmarkTheTarget`):

| a beat | an admission | a sweep of all rooms, four times a second | planning a mixer's 2,000 rooms |
|---|---|---|---|
| 0.2 us | 13 us | 2.6 ms | 12 ms |

## What we got wrong

At first a room kept at most 64 answers, and whoever had asked most lost their oldest, so that no guest could push out the
host's. [The audit](audit.md) showed what that does in a room with many past guests: their stale answers filled the record, and an
active speaker's were forgotten within seconds. A try that had waited 3 s in a paused or cut-off node was then decided afresh, and
one key got two answers, 7 times in 6,687. Neither the lab nor the simulation had found it.

A bound that forgets was the mistake. Since 2d5cced no answer is forgotten within its life, which is now a minute, and whoever
would overflow the record is told to wait.

## Two more that the audit found

A room's answers went with its state, half a minute after its end, so a request to end it got two answers within the promised minute. They now
stay until its head [moves to the catalog](catalog.md), which waits for them to be old.

And a refused opening was not recorded, since it had no room to be recorded in. A slow first try could then open a room whose owner had been
told `at_capacity` by the second, and nobody would ever end it. A refusal now has a key of its own for a minute, which an opening compares. A flood
costs the ledger one write for each hundred refusals that arrive together.
