# What should an edge tell a new viewer when the feed is not live?

## The problem

`alone.yaml` failed once: two viewers who came at the end of a 6 s outage started 7 s behind, and at 1.2 times speed needed 15 s to make that up. The limit is 20 s from the fault.
A viewer who sits an outage out is held for over 3 s, and rejoins at the live end. One who arrives in it is held for less, and keeps the whole delay. `newcomers.yaml` has ten times the arrivals.

| | breaches of `live`, one figure a run | |
|---|---|---|
| as it was | 15, 40 | after the outages of control and of the mixer |
| A playlist that is over 3.7 s behind waits up to 450 ms for the next commits. | 4, 16, 10 | Only the mixer's. A feed catches up in a few commits, and viewers had started on the first. |
| And while no mixer or too few stores are up, a new viewer of an overdue feed gets a 503. | 0, 0, 0 | |

We did not refuse by the feed's age alone. That would have to begin 1 s into any pause, and a failover that takes 3 s would then cost a new viewer the first picture's 2 s.

With the outages made 5.7 s, the store's still broke it in two runs of two, for 1 and 3 viewers, by up to 0.4 s. They had come in its second second, we think before control's verdict. That is not mended.

## Three waits in a row

In `random-1113.yaml` an edge has 1 Mbit/s towards the other nodes, and a first picture took 2.008 s. A viewer forgives an edge 750 ms for each request, and needs three: the playlist, the
initialization and a part. We kept no record, and the next run passed, so that cause is inferred. A new viewer's playlist now waits until the other two are in hand, fetched together. The price
is [finding 18](audit.md): an edge whose every fetch takes over 750 ms starts nobody at the first try.
