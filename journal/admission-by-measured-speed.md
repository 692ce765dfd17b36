# Admission's slack: a fixed share, or one that follows the host? (trade-off 12)

**The rule.** Each relay and mixer divides the prices of the work that it does by the CPU that it uses, and the figure replaces its benchmark once it is higher, or once the node is 40% busy.
The loser, a fixed 62% of the benchmark with no cap, is commit aa99a31d. This entry has the first gauge. [A later one](what-a-full-relay-costs.md) has today's, which replaced its trust of 1.17, its window of 3 s and its rule for guests.

## The problem

[The benchmark](admission.md) had a cap, and a constant part of 1.5 ms a room for all that it leaves out: repair, trunks, the standby, and packets that cross cores. So a cheaper relay admitted nothing more
until someone fitted those again. It was noisy too: one machine gave 114 to 171 rooms a core, and a quiet run refused rooms from the 381st. A mixer's benchmark had the same flaw in its factor of 0.8.

## Why measuring works this time

A price corrected by measured CPU [lost once before](admission.md#side-a-a-price-corrected-by-measured-cpu), as it needed six rules. Most were there because control did the dividing, by seats, and trusted the result both ways.

| then | now |
|---|---|
| Seats cost CPU only 1.5 s later, so rooms looked cheap in a flood. Muted rooms looked free. | The node divides, and a room earns its price only as far as its packets come. |
| An idle relay spends its time on a short tick, which a fitted curve subtracted. | Every such error makes a node look slower. So a reading is a lower bound, and the benchmark holds while the node is nearly idle. |
| Failovers bent the reading, and guests were refused for load that had been admitted. | Guests go by the best reading, which never falls. A bent one refuses only new rooms, for three seconds. |
| Each control node had a reading of its own, which a restart lost. | The figure is in the heartbeats. A node keeps its best beside its benchmark. |

One correction is left: 1.3 ms for each handshake, up to 15% of the reading. A node that is late sheds work, so its readings are dropped.
A real room earns a mixer only the CPU that its codec took. Its price is for the dearest cameras, and cheap ones must not raise the limit for those.

## The runs

`extra/filled.yaml` asks the cell of `main.yaml` for 1,100 rooms in 30 s. It then kills a relay, takes a quarter of the others' CPU, and kills a mixer. These ran in turn on a virtual EPYC of 32 cores that did nothing else.

| side | seed | relays' benchmark | rooms | each relay core after the death | verdict |
|---|---|---|---|---|---|
| fixed share | 101 | 169 | 579 | 0.65 | **failed**: 7 speakers had under 95% in time, and 7 openings took over 1 s |
| measured, with a trust of 1.12 | 101 | 161 | 474 | 0.53 | passed |
| measured, as it ships | 201 | 162 | 513 | 0.61 to 0.65 | passed |

The fixed share was right within a tenth on this machine, with this build and these clients, and a tenth too much is a failure. With stock clients the same relays used 5.1 cores for 400 rooms, which it would have booked as 3.4.

The measured side was at first too careful. Readings a second apart differ by 9% even on a quiet host, we suspect from garbage collection, and a relay is 5% cheaper for each room once a death has filled it.
So its trust went from 1.12 to 1.17. Readings in the ramp were another 8% low, so a handshake now counts for 1.3 ms in place of 0.75, and a benchmark
that is within 12% of the reading still holds.

`squeeze.yaml` (seed 202) and `overload.yaml` (203) then passed side by side, with 283 and 286 rooms. So the slack holds, and the limit is the relay's cost of 7.5 ms a second for a room: 680 rooms need about 5.7.

## What it does not do

- **A flood is in before anything is measured.** It fills an idle cell to the benchmark's limit, as before, and further only if it goes on. That is why the cap stays, as the most that is believed without proof.
- **Steal is not counted.** It comes and goes within seconds, so the ramp's steal says little about the next minute's. A relay's slack is there for it, and the brake stops rooms while nodes are late.
- **Clean links look cheaper than lossy ones.** A cell that fills with them has less slack if they all turn lossy.

## The ledger's commits

They had no price, so a large enough machine admitted 7,000 rooms to one cell, [which collapsed](many-machines.md). Now a room books two commits a second. A ledger takes 10,000, between the 8,000 that rode out a busy host and the 13,300 that did not.
Each also books 75 µs of every member's cores, in place of their measured use once that is less. Both figures are calculated from those runs, and no cell of 5,000 rooms was run.
