# Three fault scenarios after the fixes

a358c6e7 and 9a62c176 ran in turn, each with its own lab. The three scenarios ran side by side, on 8 cores each of an EPYC of 32. They shared its disk with [six small runs](../bugs/the-lab-gave-up-on-growing-feeds.md).

**All 18 runs were valid and passed,** with no clause broken. Times are in ms. The long holds are excused by faults.

| scenario | build | seeds | longest hold | between announcements | a speaker's longest gap |
|---|---|---|---|---|---|
| failover | a358c6e7 | 29617, 21728, 10320 | 0, 0, 533 | 1512, 1332, 1827 | 691, 700, 748 |
| | 9a62c176 | 17932, 29811, 16029 | 21, 0, 533 | 1333, 1341, 1357 | 737, 781, 738 |
| zombies | a358c6e7 | 27545, 26061, 16762 | 10988, 10126, 10350 | 10153, 9404, 9293 | 4764, 3831, 6777 |
| | 9a62c176 | 32500, 22374, 10962 | 10383, 11786, 11253 | 9313, 10258, 9912 | 5990, 5573, 5475 |
| disks | a358c6e7 | 1561, 9201, 20115 | 2463, 2574, 2352 | 4375, 4710, 4484 | 127, 108, 163 |
| | 9a62c176 | 19925, 12041, 13095 | 2511, 2266, 2890 | 4368, 4346, 4658 | 103, 100, 127 |

`cold.yaml` and `squeeze.yaml` were not run.
