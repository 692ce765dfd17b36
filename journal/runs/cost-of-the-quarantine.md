# What the queue and the quarantine cost on main.yaml

`bin/kitelab run scenarios/main.yaml`, alternately with e6d77022 and 6452bbcd, on a quiet virtual EPYC of 32 cores. Each build ran its own lab.
6452bbcd has the relay's one queue, the verdicts of mixers and stores, and the quarantine. No change was timed alone.

| run | build | verdict | servers' millicores a room | relays' cores | mixers' cores | edges' cores | mixers' MB | relays' MB | video p99, ms |
|---|---|---|---|---|---|---|---|---|---|
| 1 | e6d77022 | **failed**: 25 refusals | 19.97 | 3.46 | 1.85 | 0.97 | 1,463 | 2,548 | 328 |
| 2 | 6452bbcd | passed | 19.81 | 3.42 | 1.84 | 0.98 | 1,675 | 2,677 | 324 |
| 3 | e6d77022 | passed | 19.00 | 3.26 | 1.79 | 0.93 | 1,455 | 2,561 | 322 |
| 4 | 6452bbcd | **failed**: 3 refusals | 20.12 | 3.48 | 1.86 | 0.98 | 1,727 | 2,569 | 324 |
| 5 | e6d77022 | passed | 18.87 | 3.24 | 1.79 | 0.92 | 1,464 | 2,542 | 323 |
| 6 | 6452bbcd | passed | 19.77 | 3.39 | 1.85 | 0.97 | 1,679 | 2,602 | 325 |

The median CPU is 4% higher, which is inside the old build's range. The edges' live path did not change, and they rose as much, so the host's speed is the likelier cause:
relays cost 3.52 to 3.55 times the edges before, and 3.49 to 3.55 times after. The mixers' memory rose by 15% in every run. Both failures are admission's refusals at 400 rooms.
One cause of the mixers' memory was mended afterwards: they kept each quarantined video flow's blocks for 60 s. That was not measured again at this size.

## exposed.yaml

A drain now waits for its connections to close, so this scenario was run in the same way, with e6d77022 and 0b248c9f. Both passed three runs of three.

| | e6d77022 | 0b248c9f |
|---|---|---|
| longest gap between announcements, ms | 2,154, 1,669, 1,762 | 1,698, 1,814, 1,570 |
| longest gap in a speaker's video, ms | 2,350, 1,375, 1,496 | 1,370, **3,494**, 1,257 |
| relays' cores | 6.74, 6.49, 6.46 | 6.35, 6.33, 6.33 |
