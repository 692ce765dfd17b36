# Backbone runs

These are all the runs of [`backbone.yaml`](../backbone.md) since the commit log, in order. *Short* keeps the ramp of 90 s, and has the four faults within 55 s. *Whole* is the file as it is.
*Narrow* means `GOMAXPROCS=4` and 1 ms of timer slack for every process, as `scripts/bench` now has it. Times are in seconds.

**`saved` and `numbers` held in every run that reached a verdict,** however overloaded.

## On 32 cores of a virtual EPYC

*Host wait* is how long all cores together waited for the host's. Only a summary of each report was kept. The first two ran fdc688c1, and the others also had the ranking of 22b0c025.

| rooms, cells | form | seed | host wait | verdict | longest gap | an opening and a change, p50 and p99 | broken |
|---|---|---|---|---|---|---|---|
| 20,000, 5 | short | 11 | 478 | **invalid, failed** | 62 | 4.4, 10; 10, 10 | 16,306 rooms opened. `capacity` 33,730, `hold` 6,369, `seat_order` 23,344, and three elections with no fault |
| 12,000, 3 | short | 12 | 18 | **failed** | 1.8 | 0.09, 0.85; 0.04, 0.74 | `capacity` 27: openings of over 1 s, about 3 s before the ramp's end. All else held, with one election. |
| 20,000, 2 | short, narrow | 13 | 137 | **failed** | 14 | 3.0, 10; 9.9, 10 | 18,624 opened. `capacity` 20,718, `hold` 3,291, `seat_order` 44,664, and one election with no fault |
| 20,000, 1 | short, narrow | 14 | 20 | **failed** | 6.4 | 1.6, 10; 8.0, 10 | 19,044 opened. `capacity` 17,624, `hold` 219, `seat_order` 45,299 |
| 12,000, 3 | whole, narrow | 21 | 3,678 | **none** | | | Our limit of 370 s ended it in the read-back. |
| 10,000, 3 | whole, narrow | 22 | 2,749 | **none** | | | The same |
| 10,000, 3 | whole, narrow | 23 | 4,574 | **none** | | | The same |
| 10,000, 3 | whole, narrow | 24 | 2,622 | **failed** | 15 | 3.1, 10; 2.5, 10 | `capacity` 10,527, `hold` 4,935, `seat_order` 47,584, and one election with no fault |

A request's time is capped at 10 s. In the last four runs the host took 30 to 50% of the CPU for minutes on end, so they say little of the size that fits.
The examples of `seat_order` that we read were changes that were answered late or never, and speakers who were never told of one. We did not read them all.

The run with two cells had 5 API nodes, 15 relays, 5 mixers, 6 stores and an edge in each. That with one had 9 API nodes, 30 relays, 10 mixers, 6 stores and 2 edges.

## One cell, on cores of a virtual Xeon

Nothing else used these cores, but other work shared the disk.

| rooms | cores | form | seed | verdict | longest gap | cores in use: at the ramp's end; afterwards |
|---|---|---|---|---|---|---|
| 4,000 | 12 | no faults, 20 s | 11 | passed | 1.7 | 8.2; 5.7 |
| 2,000 | 8 | no faults, a ramp of 45 s, 20 s | 11 | passed | 0.7 | 5.7; 3.8 |
| 7,000 | 12 | no faults, 10 s; 10 relays and 4 mixers | 11 | passed | 0.7 | 10.4; 7.3 |
| 4,000 | 12 | short, narrow | 31 | **failed** `capacity`: 5 openings of up to 1.3 s, about 3 s before the ramp's end | 2.1, at the death of a mixer with 2,004 rooms | 8.9; 7.0 with the faults |

One more run, of 200 rooms through `scripts/bench`, shared its cores with other work at a higher priority. We ended it in the read-back, so it has no verdict.
