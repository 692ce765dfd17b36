# main.yaml and stock.yaml: c9c7c444 against e6d77022

**`main.yaml` passed with 500 rooms on three fresh seeds,** which is 31 rooms a core. The aim of 750, and the least of 650, are missed. `stock.yaml` failed with 290, by refusals alone, so its 350 is missed too.
[The relays' marginal cost binds](../what-a-full-relay-costs.md#what-binds).

The runs are in their order, on a virtual EPYC (Milan) of 32 cores that did nothing else. All were valid, and no player stalled. Each build used its own lab.
e6d77022 had only one run of each kind, so each comparison rests on one pair.

| build | scenario | seed | asked | carried | refusals | video p99, ms | speakers' gap, ms | verdict |
|---|---|---|---|---|---|---|---|---|
| e6d77022 | main | 9101 | 400 | 398 | 83 | 343 | 2,257 | **failed** `capacity`, and `speaker_delay` for 10 speakers at the mixer's death |
| c9c7c444 | main | 9101 | 400 | 400 | 0 | 315 | 1,068 | passed |
| e6d77022 | main | 9102 | 500 | 465 | 1,300 | 329 | 945 | **failed** `capacity` |
| c9c7c444 | main | 9102 | 500 | 500 | 0 | 318 | 1,086 | passed |
| e6d77022 | stock | 9103 | 290 | 266 | 907 | 318 | 1,194 | **failed** `capacity` |
| c9c7c444 | stock | 9103 | 290 | 285 | 176 | 325 | 1,300 | **failed** `capacity` |
| c9c7c444 | main | 9104 | 500 | 500 | 0 | 319 | 957 | passed |
| c9c7c444 | main | 9105 | 500 | 500 | 0 | 321 | 948 | passed |

| build | rooms | relay, cores | mixer | control | edge | store | lab | servers, millicores a room | servers' resident memory, MB |
|---|---|---|---|---|---|---|---|---|---|
| e6d77022 | 398 | 3.68 | 1.88 | 1.19 | 1.01 | 0.65 | 6.17 | 21.1 | 8,571 |
| c9c7c444 | 400 | 3.05 | 1.66 | 0.91 | 0.77 | 0.53 | 5.37 | 17.3 | 8,136 |
| e6d77022 | 465 | 3.87 | 2.12 | 1.27 | 1.03 | 0.67 | 6.75 | 19.3 | 9,228 |
| c9c7c444 | 500 | 3.46 | 1.99 | 0.95 | 0.78 | 0.56 | 6.00 | 15.5 | 9,665 |
| e6d77022 | 266, stock | 3.79 | 1.23 | 0.92 | 0.80 | 0.46 | 6.29 | 27.1 | 6,121 |
| c9c7c444 | 285, stock | 3.88 | 1.25 | 0.84 | 0.74 | 0.47 | 6.33 | 25.2 | 6,500 |
| c9c7c444 | 500 | 3.60 | 2.01 | 0.99 | 0.82 | 0.60 | 6.27 | 16.0 | 9,892 |
| c9c7c444 | 500 | 3.75 | 2.05 | 1.02 | 0.86 | 0.61 | 6.40 | 16.6 | 9,937 |

- **With 400 rooms the servers took 0.82 of e6d77022's CPU,** against an aim of 0.8. The live heap was not measured.
- 500 is not shown to be the most. [An earlier build](admission.md) refused the last few of 520, and one before it admitted 540 of 600.
- The new lab does not add its own lateness, up to 10 ms, to the time at which a frame arrived. That may be a few milliseconds of the difference in delay.
