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

With the outages made 5.7 s, the store's still broke it in two runs of two, for 1 and 3 viewers, by up to 0.4 s. They had come in its second second, before control's verdict.

## Between catching up and rejoining

A store's verdict takes over 2 s, and none comes at all when it is the mixers that have lost the stores. So we did the sum instead. A player that goes on L seconds behind needs 5 (L - 4) s to be
within 4 s, and the feed's end was at least half a second old at the fault. It is late from L = 6.75 s. Past 7 s [it rejoins](../docs/scenarios.md). Only the quarter of a second between is trouble, whichever role failed.

| option | |
|---|---|
| A quicker verdict, or the edge's own | It would have to come half a second after the fault. On the old code `newcomers-shorter.yaml` also broke in the mixer's outage, whose verdict is the quickest. Not built. |
| The mixer skips sooner | It drops 3 s of a recording that it could have kept, and a viewer who has not rejoined plays on with an empty buffer. Not built. |
| The edge gives no answer that leaves a player there (26abb2d) | A reload for a part that began 6.2 to 7.1 s ago waited until 7.1 s, and the player then rejoined. Every run passed. But only the lab's player rejoins at 7 s behind. Any other gained nothing, and was up to 0.9 s further behind. That suits the test and not the viewer, so we took it out. |
| Refuse a feed that stands still over 4.4 s behind | In the model, 100 viewers were still late. They had come in the outage's first 3 s. |
| A new viewer waits for a feed that has stood still for a second, unless a mixer is down (112de12) | In the model nobody is late. But a legal pause of 5 s then costs a first picture 3.4 s. We have seen such a pause only once, and changed the test to allow it; a second reader refused that, rightly. |
| **A new viewer waits, but only until the feed is 3.2 s behind** | That is 1.6 s at most, so no first picture is late. By then control knows of an outage of the stores, and the viewer is refused. |

Control gives no verdict when only the mixers have lost the stores. For its first 5 s such an outage looks like a legal failover, in which an edge must start its viewers, and if it lasts 5.5 to 6.4 s they are late.
So no edge can keep the promise on the feed's age alone. But the mixers' beats name the stores that they cannot reach. An edge that has an overdue feed now reads those, at most ten times a second.

We tried the beats without the wait. Three runs of nine then had one to three viewers late, by up to 1.1 s. A second reader found the wait's price: it outlasts a player's patience, and the next edge may be a dead one.
So nobody waits while an edge is down, or in the minute after a mixer's death. Slow disks and a silent S3 are in no beat, and such an outage of about 6 s still leaves its newcomers late.

The model is the lab's own viewers against the edge in virtual time, with pauses of 3 to 8 s, one edge and three, and the stores readable or not.

At first it was too kind. At 56da74f `newcomers-cuts.yaml` broke `live` for one viewer, by 0.8 s, who had started 6.7 s behind and 1.5 s after the cut healed. We infer that the mixer committed what it had in hand, and then
nothing for longer than the 450 ms that a playlist waits. With such a gap, of 0.6 to 1.6 s, the model had 31 of 125 cases with late viewers. Now, for 2 s after a feed leaps forward from over 6.2 s behind, a playlist that is over
3.7 s behind waits on, and the model has none. An edge that did not see the feed stand still waits only the 450 ms.

## A second of the recording

All of that rested on the edge learning of an outage in time, and [three findings](audit.md) showed the price: any dead edge switched the wait off, one that was not known to be dead made first pictures late, and slow disks were in no
beat. So we went back to the option that we had not built. The mixer knows how long its feed stood still, whatever the cause. If it leaves out some of that time, a player that goes on from 7 s behind is soon 6 s behind,
and live within 10 s. The edge then needs no news at all: its refusal, its reading of beats, its long wait after a leap and the dates of control's verdicts are gone.

It took five tries. The figures are the model's, unless they name a file.

| | what was wrong with it |
|---|---|
| The edge refuses a feed over 4.2 s behind, and the mixer skips from 6.2 s. | A refused viewer may draw a dead edge next, and a first picture took 2.4 s. One who hears of the feed's return 750 ms late, at a dead edge, was behind for 21.5 s. |
| Nobody waits or is refused, and the mixer skips to the present from 5.75 s (1a89d4e). | We had not seen that the wait had a second job. In a pause of 2 s, which stalls nobody and may have no excuse, 14 newcomers of 92 started over 4 s behind. A commit whose *answer* was late caused a skip in a legal failover. Those who rejoined were held 2 s longer, since a whole hold-back had to follow the jump. And `newcomers-unreported.yaml` failed one run of two, we think because the last part before an outage of the stores could not be read. |
| It leaves out one second. A lapse ends when its commit is first sent, and a slow save counts sooner. A newcomer waits until the feed is 2.6 s behind (b4fd776). | An outage of the ledger was now counted short, and up to 108 viewers of 378 were late. Pauses of 2.1 and 2.2 s still left newcomers behind. |
| A lapse ends when the try that applied was sent, which the ledger's answer tells. A newcomer waits until 2.8 s (1789423). | A try may wait 2 s for a leader, so the same viewers could still be late. |
| **It ends when that try is answered.** If an answer was lost, it ends at the first try. | See below. |

`newcomers-unreported.yaml` does not prove the change: a1a48f6 passed it too, in two runs. Only the model tells the two apart.

The margins are thin because the promises leave little. The nearest viewer is 2.6 s behind, so a legal hold ends at 5.6 s, and from 5.6 s on a newcomer who meets a dead edge is late.

What it costs is a second of the recording in outages of 5 to 7 s, which used to be filled. What is left is in [the promises](../docs/promises.md). One of those is new: a mixer that loses the room between its first commit and
the skip takes its knowledge with it. To mend that, the head would have to record it.

Nor can a mixer know when its commit applied, only that it was between the sending and the answer. We built both ends. Counting to the sending leaves newcomers behind after one fault, an outage of the ledger.
Counting to the answer skips a second wrongly after two, a takeover of three times the usual length and an answer that is held up. We kept that one.

## Three waits in a row

In `random-1113.yaml` an edge has 1 Mbit/s towards the other nodes, and a first picture took 2.008 s. A viewer forgives an edge 750 ms for each request, and needs three: the playlist, the
initialization and a part. We kept no record, and the next run passed, so that cause is inferred. At first we had the playlist wait until the other two were in hand, fetched together. The price
was [finding 18](audit.md): it hid their failure, and an edge whose every fetch takes over 750 ms started nobody at the first try.

Now the playlist begins the fetches, and waits until 250 ms after it was asked for. The initialization waits for the rest, and either answers 503 if they fail. So there is still only one long wait, and fetches of up to 1 s
start a viewer at the first try. A playlist that the ledger has already made late waits to the end, so no edge keeps a viewer for over 1 s without the first picture's parts in hand. Nobody waits for the newest part.

Stores that were lost a moment ago cannot be told from slow ones. Until the edge knows, after 1.5 s, it answers 200 after 250 ms, and the viewer leaves at the initialization. A 503 there instead would send
a viewer round the edges for as long as the stores are slow for all of them.

## The runs of these two changes

| | before | 56da74f | 26abb2d |
|---|---|---|---|
| `newcomers-shorter` | passed; 1 breach of `live` | passed | passed |
| `newcomers-stores` | 21 breaches | passed | passed |
| `newcomers-cuts` | | **1 breach** | passed |
| `newcomers`, `alone`, `random-1113`, `small-failover`, `outage-of-stores` | | passed | passed |
| `random-1113` with seeds 1 and 2 | | passed | |
| six outages of the mixer, and six of control or the store, of 4 to 8 s | | passed | |
| a crowd of 4,000 on two edges, twice: the edges' cores | 0.407, 0.425 | | 0.412, 0.400 |
| and its first pictures at p99, in ms | 102, 106 | | 132, 137 |

Both commits had the wait for 7.1 s. [The final runs](runs/README.md) have these files without it, and the whole crowd. In `random-1113` the first pictures' p99 was 1.2 to 1.5 s at 56da74f.
