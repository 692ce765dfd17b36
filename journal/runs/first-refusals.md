# Where admission first refuses, with two changes to what the gauge reads

These go with [the decision](../what-a-full-relay-costs.md#two-errors-in-the-reading). They ran on a virtual EPYC of 32 cores that did nothing else, and all were valid.
*New* is 325a1d09's pace and gauge. *Old* is the same build without the two changes. Both had one more log line, for the gauge's inputs. The builds took turns, and the table is in their order.

Each run is the ramp of `main.yaml` with 580 rooms, or of `stock.yaml` with 340, so every run broke the clause on refusals. The lab asks again for a refused room, which fills the cell.
In the new build's runs a relay then died at 8 s, and the others lost a quarter of their CPU from 18 to 28 s. The old build's runs ended after 8 s, with no fault.

| build | seed | scenario | first room refused | most rooms | rooms a core, 2 to 8 s after the ramp | busy, settled after the death | video p99, ms | other breaches |
|---|---|---|---|---|---|---|---|---|
| old | 9200 | main | 479 | 504 | 174 | | 317 | none |
| old | 9200 | stock | 261 | 293 | 193 | | 314 | none |
| new | 9200 | main | 493 | 535 | 170 | 0.63 | 333 | none |
| new | 9200 | stock | 280 | 309 | 196 | 0.59 | 333 | none |
| old | 9201 | main | 573 | 579 | 194 | | 317 | none |
| old | 9201 | stock | 309 | 321 | 211 | | 316 | none |
| new | 9201 | main | 571 | 572 | 171 | 0.63 | 336 | none |
| new | 9201 | stock | 279 | 299 | 193 | 0.61 | 331 | none |
| old | 9202 | main | 496 | 531 | 180 | | 317 | none |
| old | 9202 | stock | 279 | 298 | 197 | | 315 | none |
| new | 9202 | main | 514 | 516 | 167 | 0.66 | 331 | none |
| new | 9202 | stock | 275 | 281 | 186 | 0.62 | 335 | none |

*Rooms a core* is the mean of three relays' readings, without the time spent touching memory, in both builds.

- **The runs show no gain in rooms.** The same build's first refusal varies by up to 20% with the host's speed, which hides a change of 5%.
- **Stock rooms read about 3% cheaper beside our own.** Their speed over that of the run just before was 1.09 to 1.11 in the old build, and 1.11 to 1.15 in the new. That is three pairs.
- **Only the machine's first run met dear memory.** Touching took 4 to 5% of the relays' cores near the ramp's end, and the gauge reported 159 to 166 where the rooms showed 176 to 184. In the other runs it took 0.3% at most during the ramp.
  That first run was the old build's, so the new build has not been run on dear memory.
- **Six full cells of six rode out the death and the starve.** Their p99 includes both, so it does not compare with the old build's.
