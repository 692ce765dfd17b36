# Run 1, on d6335ee

`go run ./audit --runs limits,power,single-cameras,recover-interrupted,members-replace,lossy,retention,rotate-drop --jobs 2 --seed 4201 --duration 50s`, on three cores. The first run of the new drills, with the audit just before its commit 66db7ef (`content` is now `decodes` and `aligned`). The cores were shared with other runs and a compiler.

- `spent_key`, `recordings` and the losses of `recover-interrupted` are bugs that were known at this commit. `remembered` after a recovery was not.
- `content` in `power`: four frames had sound over 300 ms old, while the audit's own timers lagged 171 ms. We put that down to our late speakers. It did not repeat in run 4.
- `lossy` was starved, and `single-cameras` shared its cores with another cell. Both pass alone, on another seed, in run 2.

| | promise | result | evidence | not checked by any run |
|---|---|---|---|---|
| P1 | Announced parts are never lost | **broken** | `saved` in `recover-interrupted` |  |
| P2 | Nor changed | **broken** | `saved` in `recover-interrupted` |  |
| P3 | Numbers are contiguous | held | 12462 cases |  |
| P4 | Timestamps run on | held | 7230 cases |  |
| P5 | The replay and the download are whole | held | 7003 cases |  |
| P6 | What was said on air is recorded | held | 24 cases |  |
| P7 | Drains and upgrades lose nothing | not checked |  |  |
| P8 | One bad store loses nothing | not checked |  |  |
| P9 | A store refills itself | held | 180 cases |  |
| P10 | Acknowledged changes survive | not checked |  |  |
| P11 | An old or empty disk catches up first | not checked |  | another cell's disk |
| P12 | A deletion is for good | held | 176 cases |  |
| P13 | A deleted recording leaves edges and disks | held | 528 cases |  |
| P14 | Nothing else is deleted | held | 1245 cases |  |
| P15 | An ended room's recording is served | held | 91 cases |  |
| P16 | A full disk loses nothing | not checked |  |  |
| P17 | A loss of power loses nothing | held | 13308 cases |  |
| P18 | Seats are linearizable | held | 5439 cases |  |
| P19 | Followers are told the order | held | 4654 cases | over 64 events behind |
| P20 | A kicked or muted speaker is absent | held | 31678 cases |  |
| P21 | Their earlier words are kept | not checked |  |  |
| P22 | Relays stop forwarding them | held | 107 cases |  |
| P23 | One key, one answer | **broken** | `remembered` in `recover-interrupted` |  |
| P24 | Refusals have a code, and change nothing | held | 4997 cases |  |
| P25 | A key opens one room | held | 1594 cases |  |
| P26 | An ended room stays ended | **broken** | `spent_key` in `power` |  |
| P27 | A kick is for good | not checked |  |  |
| P28 | Nine seats | held | 4755 cases |  |
| P29 | The lists tell the truth | **broken** | `recordings` in `members-replace` |  |
| P30 | Changes are quick | held | 392 cases | the 4 s of every request |
| P31 | Outages free no seat | held | 2 cases | a lost uplink |
| P32 | Webhooks | held | 6950 cases |  |
| P33 | The queue of asks | held | 17 cases | the shares of addresses |
| P34 | Any cell answers for any room | not checked |  | the 1.5 s |
| P35 | One key, one room, in several cells | not checked |  | cells that are added or removed |
| P36 | Within 4 s of live | **broken** | `live` in `single-cameras` |  |
| P37 | Holds of 3 s at most | **broken** | `hold` in `single-cameras` |  |
| P38 | Never backward | **broken** | `final` in `recover-interrupted`, `forward` in `recover-interrupted`, `hold` in `single-cameras` |  |
| P39 | No stale playlist, no denial | **broken** | `fresh` in `recover-interrupted`, `undenied` in `recover-interrupted` |  |
| P40 | The feed decodes, and is on time | **broken** | `content` in `power` | the 80 ms |
| P41 | Speakers are in the feed | **broken** | `present` in `single-cameras`, `video_present` in `single-cameras` |  |
| P42 | A lossy speaker delays nobody | not checked | missed on a starved machine: `hold` in `lossy`, `present` in `lossy` | a late speaker |
| P43 | Feeds start and end | held | 319 cases | the 5 s and the 2 s |
| P44 | All comes back by itself | held | 537 cases |  |
| P45 | Any edge serves any cell | not checked |  | headers, and the 600 ms |
| P46 | 400 ms under 5% loss | not checked | missed on a starved machine: `pictures` in `lossy`, `speakers` in `lossy` | links with delay and jitter; browsers |
| P47 | Speakers talk through outages | not checked |  |  |
| P48 | A relay's death is short | held | 10559 cases | the half second |
| P49 | No storm | held | 54 cases | signaling; 2,000 rooms |
| P50 | A join shows in 2 s | held | 20 cases |  |
| P51 | Other addresses, transports and codecs | not checked |  | all |
| P52 | Existing rooms are not degraded | not checked |  | all |
| P53 | Refusals are clear and quick | not checked |  |  |
| P54 | The limit is not overshot | not checked |  |  |
| P55 | A full cell survives a loss | not checked |  | all |
| P56 | Admission closes before a disk is full | not checked |  |  |
| P57 | 20,000 rooms, 50,000 viewers | not checked |  | all |
| P58 | Tokens are needed, and expire | held | 6 cases |  |
| P59 | Tokens keep to their role | not checked |  |  |
| P60 | Budgets are each caller's own | not checked |  | all |
| P61 | Strangers get nothing | not checked |  | all |
| P62 | Hostile media harms nobody | not checked |  | all |
| P63 | Rotation | held | 56189 cases |  |
| P64 | A drained node exits | held | 46 cases |  |
| P65 | Members can be changed | held | 11766 cases | that no room is interrupted |
| P66 | force-quorum loses nothing | not checked |  |  |
| P67 | Recovery | **broken** | `saved` in `recover-interrupted` |  |
| P68 | A backup restores | not checked |  |  |
| P69 | A mistake destroys nothing | not checked |  | another cell's ledger; a newer format |
| P70 | A draining cell opens no room | not checked |  | cell remove |
| P71 | Readiness tells the truth | held | 1 cases | node list, capacity |
| P72 | kiteline up restarts nodes | not checked |  |  |
| P73 | Resources are bounded | not checked |  | all |
| P74 | Timeouts do fire | held | 2 cases | the listing as disconnected |
| P75 | The retention deletes | held | 12 cases |  |
| P76 | An older build's data is served unchanged | not checked |  |  |
| P77 | Devices and the layout | not checked |  | all |
| P78 | Slots run on | not checked |  | all |
| P79 | Offers and WHIP | not checked |  | all |
| P80 | Rooms leave a degraded node | not checked |  | all |
| P81 | Speakers are told of trouble | not checked |  | all |
| P82 | S3 and an outside etcd | not checked |  | all |

| run (seed 4201) | own lag at p99 | what failed |
|---|---|---|
| `limits` | 68ms | no check failed |
| `power` | 171ms | **content** 4 of 5641: room rcc3zhae77mslkcm: the frame dated 21.88s has the clock's tones 0000010000000000, not 0001100000000000; **spent_key** 8 of 44: 145.35s: room oahlvwojeymzqj3w ended at 43.72s and is deleted, and its key gets 201 oahlvwojeymzqj3w |
| `single-cameras` | 18ms | **hold** 10 of 352: room xhfppnc5aj4tmf5t: a viewer stalled for 3.876916056s before part 18.0.m4s at 28.85s (skipping: false); **live** 60 of 540: room xhfppnc5aj4tmf5t: a viewer is 7.258505977s behind at 28.85s; **present** 2 of 5: room xhfppnc5aj4tmf5t: speaker 4 is in 94 of 118 frames; **video_present** 2 of 5: room xhfppnc5aj4tmf5t: speaker 4 is in 94 of 118 frames |
| `recover-interrupted` | 53ms | **final** 682 of 2245: 62.74s: edge-0 has room idwuywefnkklezel at 33.1.m4s (ended: true); it was at 34.1.m4s, and ended at -1; **forward** 15 of 2245: 62.74s: edge-0 went back from 34.0.m4s to 33.1.m4s in room idwuywefnkklezel; **fresh** 682 of 2245: 62.74s: edge-0 gave a new viewer of room idwuywefnkklezel a playlist up to 33.1.m4s, when 34.1.m4s was announced; **remembered** 32 of 153: 66.88s: the end of room flqq6ofvkebbfclb got "200 version 1", and 46.00s later "404 not_found"; **saved** 7 of 3825: room lcau2leouidqzyvf: 40.1.m4s was announced, and the recording has lost its last 2 parts (live when the ledger was lost); **undenied** 346 of 6792: 62.69s: edge-0 answers 404 for part 5.0.m4s of room zcbvol42e3tia2nr, which has announced 5.0.m4s |
| `members-replace` | 72ms | **recordings** 1 of 183: 39.18s: the recording of room z7tm2tiazjxz7poa is live, and a later list has it as ended |
| `lossy` | 199ms | **hold** 32 of 1160: room p7zrt7odf5ge5fhr: a viewer stalled for 1.030070778s before part 46.0.m4s at 52.42s (skipping: false); **pictures** 6 of 8087: room p7zrt7odf5ge5fhr: 1522 of 1616 packets were lost or over 400 ms late; **present** 15 of 22: room p7zrt7odf5ge5fhr: speaker 1 is in 636 of 690 frames; **speakers** 6 of 24247: room p7zrt7odf5ge5fhr: 1367 of 4848 packets were lost or over 400 ms late |
| `retention` | 42ms | no check failed |
| `rotate-drop` | 8ms | no check failed |
