# Earlier runs

[bench.md](bench.md) has `main.yaml`, `forward.yaml`, `steady.yaml` and `crowd.yaml`, from a quiet machine.
[many-machines.md](../many-machines.md) explains the `peak-*.json` files, and [one-machine.md](../one-machine.md) has `storm.yaml`.
[The soak](../soak.md) has a page of its own.

These are all the runs of the other scenarios from 2d5cced to 1ee515c. They ran two or three at a time on one 32-core machine, with one disk
between them: `bin/kitelab run scenarios/NAME.yaml --seed N`. 10991cf changed only the lab, so it and bbbbd61 are the same system.
Times are in ms.

| scenario | commit | seed | verdict | rooms | p99, audio / video | speaker gap | behind live | hold | stall | repair overhead |
|---|---|---|---|---|---|---|---|---|---|---|
| failover | 2d5cced | 3 | passed | 150 | 210 / 210 | 755 | 3,658 | 0 | 0 | 0.12 |
| failover | 2d5cced | 301 | passed | 150 | 211 / 211 | 710 | 3,608 | 0 | 0 | 0.12 |
| failover | 2d5cced | 302 | **failed** `mix_complete` | 150 | 212 / 214 | 732 | 4,095 | 1,067 | 0 | 0.12 |
| failover | 06ae4e5 | 3 | passed | 150 | 209 / 209 | 717 | 3,877 | 0 | 0 | 0.12 |
| failover | 06ae4e5 | 301 | passed | 150 | 209 / 208 | 677 | 3,760 | 533 | 0 | 0.12 |
| failover | 06ae4e5 | 302 | passed | 150 | 212 / 212 | 725 | 3,735 | 533 | 0 | 0.12 |
| failover | 10991cf | 3 | passed | 150 | 208 / 207 | 661 | 3,860 | 0 | 0 | 0.12 |
| failover | 10991cf | 301 | passed | 150 | 208 / 208 | 733 | 3,894 | 533 | 0 | 0.12 |
| failover | 10991cf | 302 | passed | 150 | 209 / 208 | 705 | 3,899 | 533 | 0 | 0.11 |
| zombies | 2d5cced | 4 | **invalid** | 120 | 373 / 397 | 3,513 | 11,515 | 8,832 | 8,832 | 0.14 |
| zombies | 2d5cced | 401 | passed | 120 | 209 / 210 | 4,709 | 12,956 | 10,247 | 10,247 | 0.13 |
| zombies | 2d5cced | 402 | **failed** `mix_complete`, `speaker_delay` | 120 | 212 / 212 | 4,573 | 12,526 | 9,911 | 9,911 | 0.13 |
| zombies | bbbbd61 | 4 | passed | 120 | 209 / 210 | 2,693 | 12,041 | 9,392 | 9,392 | 0.13 |
| zombies | bbbbd61 | 401 | passed | 120 | 209 / 209 | 3,879 | 11,646 | 8,951 | 8,951 | 0.13 |
| zombies | bbbbd61 | 402 | **failed** `speaker_delay` | 120 | 211 / 211 | 4,048 | 12,435 | 9,796 | 9,796 | 0.13 |
| zombies | 10991cf | 4 | passed | 120 | 210 / 210 | 3,438 | 12,030 | 9,329 | 9,329 | 0.13 |
| zombies | 10991cf | 401 | passed | 120 | 208 / 208 | 2,987 | 11,977 | 9,278 | 9,278 | 0.13 |
| zombies | 10991cf | 402 | passed | 120 | 209 / 209 | 4,048 | 11,982 | 9,372 | 9,372 | 0.13 |
| disks | bbbbd61 | 5 | passed | 100 | 97 / 97 | 142 | 5,669 | 1,610 | 1,610 | 0.02 |
| disks | bbbbd61 | 501 | passed | 100 | 98 / 98 | 174 | 5,004 | 1,802 | 1,802 | 0.02 |
| disks | bbbbd61 | 502 | passed | 100 | 98 / 98 | 170 | 4,751 | 1,905 | 1,905 | 0.02 |
| lossy | 10991cf | 6 | passed | 300 | 250 / 251 | 541 | 3,171 | 0 | 0 | 0.22 |
| lossy | 10991cf | 601 | passed | 300 | 251 / 252 | 505 | 3,167 | 0 | 0 | 0.22 |
| lossy | 10991cf | 602 | passed | 300 | 252 / 254 | 492 | 3,179 | 0 | 0 | 0.22 |
| lossy | 10991cf | 603 | passed | 300 | 251 / 252 | 551 | 3,188 | 0 | 0 | 0.22 |
| lossy | 10991cf | 604 | passed | 300 | 252 / 253 | 503 | 3,186 | 0 | 0 | 0.22 |
| overload | 10991cf | 10 | **failed** `speaker_delay` | 233 | 304 / 599 | 1,266 | 3,186 | 0 | 0 | 0.22 |
| overload | 1ee515c | 10 | **failed** `speaker_delay` | 246 | 296 / 365 | 978 | 3,180 | 534 | 0 | 0.22 |
| overload | 1ee515c | 1001 | **failed** `speaker_delay`, `mix_complete`, `hold`, `seat_order` | 252 | 949 / over 10,000 | 5,447 | 3,142 | 2,267 | 0 | 0.26 |
| overload | 1ee515c | 1002 | **failed** `speaker_delay`, `mix_complete`, `hold` | 242 | 738 / over 10,000 | 5,395 | 3,168 | 1,612 | 0 | 0.25 |

The long holds of `zombies.yaml` are its six seconds without a majority, and those of `disks.yaml` its power loss on every store.

- **`overload.yaml` does not pass.** [Admission lets in more than the relays carry after one dies](../admission.md#it-admitted-too-much).
- **The two failures at 2d5cced** were both [a standby taken for spare](../warm-standby.md), and are fixed. The invalid run shared its cores with a build.
- **The failure at bbbbd61 is not fully explained.** Five speakers lost about a second each, just as the ledger came back. Four fit
  [a mistake of the checker's](../corrections-to-the-lab.md), which needs a relay to learn of a mute late. The fifth does not. The run of that seed
  which passed proves nothing about it: its record shows no such case, so the old checker would have passed it too. What could make a relay late is
  that a node then replaced a silent connection to etcd only after a second ([it no longer does](../knocking.md)), so it might find the returned ledger that much later than another. That could
  also break the 1 s of `absent` for speakers, though never for the feed. A starved, invalid run of three outages in a row showed 1.1 to 1.3 s.
  That lateness has since been [confirmed and fixed](../knocking.md).

Of our own files, `flapping` and `harmless` passed at c179ff5, and `degraded-control` just before it. An earlier `harmless` failed its read-back,
after we had removed its folder of logs while it ran. `capped` passed at 75f447a, and `random-7` [fails](../odd-scenarios.md).
