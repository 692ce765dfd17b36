# main.yaml: 309e5d65 against e6d77022

**Neither build passed.** All six runs were valid, and each refused rooms late in the ramp, because the relays' cores were booked up. That was the only promise that 309e5d65 broke.
The builds ran alternately on a quiet machine of 32 cores, with the file's own seed and its 400 rooms. Each used its own lab.

| build | rooms carried | refusals | video p99 | speakers' gap | announcements apart | stall | broken |
|---|---|---|---|---|---|---|---|
| e6d77022 | 325 | 2,738 | 397 ms | 2,913 ms | 1,277 ms | 0 | `capacity`, and `speaker_delay` for 25 speakers from the mixer's death on |
| 309e5d65 | 351 | 1,892 | 325 ms | 982 ms | 1,329 ms | 0 | `capacity` |
| e6d77022 | 397 | 159 | 324 ms | 953 ms | 1,198 ms | 0 | `capacity` |
| 309e5d65 | 400 | 9 | 320 ms | 923 ms | 1,274 ms | 0 | `capacity` |
| e6d77022 | 399 | 51 | 328 ms | 976 ms | 1,331 ms | 0 | `capacity` |
| 309e5d65 | 395 | 217 | 323 ms | 973 ms | 1,313 ms | 0 | `capacity` |

The host stole up to 11% of a server's cores in one second of the first run, and at most 2% in the others. So the first run's `speaker_delay` is no fair point against e6d77022.

| build | relay, cores | mixer | control | edge | store | lab | servers, millicores a room | relays, MB | mixers, MB | lab, MB |
|---|---|---|---|---|---|---|---|---|---|---|
| e6d77022 | 3.97 | 1.82 | 1.38 | 1.22 | 0.71 | 6.71 | 28.0 | 2,167 | 1,252 | 2,548 |
| 309e5d65 | 3.76 | 1.82 | 1.38 | 1.13 | 0.69 | 6.47 | 25.0 | 2,696 | 1,434 | 4,662 |
| e6d77022 | 3.56 | 1.88 | 1.20 | 1.02 | 0.63 | 6.13 | 20.9 | 2,557 | 1,472 | 2,886 |
| 309e5d65 | 3.36 | 1.81 | 1.13 | 0.96 | 0.60 | 5.68 | 19.7 | 2,891 | 1,595 | 6,156 |
| e6d77022 | 3.73 | 1.93 | 1.21 | 1.06 | 0.64 | 6.32 | 21.4 | 2,562 | 1,482 | 2,749 |
| 309e5d65 | 3.81 | 1.91 | 1.28 | 1.07 | 0.65 | 6.47 | 22.1 | 2,997 | 1,571 | 6,161 |

- **No gain in CPU or in rooms is shown.** The differences lie within those between one build's runs.
- The speakers' median delay for video is 3 to 5 ms lower in each pair, 165 or 166 ms against 168 to 171.
- With about 400 rooms the relays have 13 to 17% more resident memory, the mixers 6 to 8% more, and the lab over twice as much.
  A relay now [touches its heap ahead](../replay-share.md), and the lab collects less often. These runs do not tell those causes from others.
