# Run 3, on 8d03709

`go run ./audit --runs 'upgrade,chaos-cameras,chaos-control,cells-chaos,outage-random,full-chaos,timeouts,force-quorum' --jobs 2 --seed 4401 --duration 45s`, on three cores. We stopped it early to go on with newer code, which is why three runs did not finish. `upgrade` started from d6335ee.

- `one_room` and `spent_key` in `cells-chaos`: one key opened a room in each of two cells, a known bug.
- `harness` in `chaos-cameras`: two of four real rooms were refused on three cores. The drill now opens two.
- `outage-random` was starved (speakers' packets were 2.5 s late), so its holes of up to 2.7 s prove nothing either way. It was not repeated.

| | promise | result | evidence | not checked by any run |
|---|---|---|---|---|
| P1 | Announced parts are never lost | held | 43926 cases |  |
| P2 | Nor changed | held | 261761 cases |  |
| P3 | Numbers are contiguous | held | 15093 cases |  |
| P4 | Timestamps run on | held | 9665 cases |  |
| P5 | The replay and the download are whole | held | 7270 cases |  |
| P6 | What was said on air is recorded | **broken** | `kept` in `outage-random` |  |
| P7 | Drains and upgrades lose nothing | not checked |  |  |
| P8 | One bad store loses nothing | not checked |  |  |
| P9 | A store refills itself | held | 165 cases |  |
| P10 | Acknowledged changes survive | held | 1913 cases |  |
| P11 | An old or empty disk catches up first | not checked |  | another cell's disk |
| P12 | A deletion is for good | held | 171 cases |  |
| P13 | A deleted recording leaves edges and disks | held | 630 cases |  |
| P14 | Nothing else is deleted | held | 106 cases |  |
| P15 | An ended room's recording is served | held | 106 cases |  |
| P16 | A full disk loses nothing | not checked |  |  |
| P17 | A loss of power loses nothing | not checked |  |  |
| P18 | Seats are linearizable | held | 7962 cases |  |
| P19 | Followers are told the order | held | 8034 cases | over 64 events behind |
| P20 | A kicked or muted speaker is absent | held | 75121 cases |  |
| P21 | Their earlier words are kept | **broken** | `kept` in `outage-random` |  |
| P22 | Relays stop forwarding them | not checked |  |  |
| P23 | One key, one answer | held | 4986 cases |  |
| P24 | Refusals have a code, and change nothing | held | 7721 cases |  |
| P25 | A key opens one room | **broken** | `one_room` in `cells-chaos` |  |
| P26 | An ended room stays ended | **broken** | `spent_key` in `cells-chaos` |  |
| P27 | A kick is for good | not checked |  |  |
| P28 | Nine seats | held | 7236 cases |  |
| P29 | The lists tell the truth | held | 1517 cases |  |
| P30 | Changes are quick | not checked |  | the 4 s of every request |
| P31 | Outages free no seat | not checked |  | a lost uplink |
| P32 | Webhooks | held | 10767 cases |  |
| P33 | The queue of asks | not checked |  | the shares of addresses |
| P34 | Any cell answers for any room | held | 7276 cases | the 1.5 s |
| P35 | One key, one room, in several cells | **broken** | `one_room` in `cells-chaos` | cells that are added or removed |
| P36 | Within 4 s of live | not checked |  |  |
| P37 | Holds of 3 s at most | not checked |  |  |
| P38 | Never backward | held | 25176 cases |  |
| P39 | No stale playlist, no denial | held | 50183 cases |  |
| P40 | The feed decodes, and is on time | held | 25853 cases | the 80 ms |
| P41 | Speakers are in the feed | not checked |  |  |
| P42 | A lossy speaker delays nobody | not checked |  | a late speaker |
| P43 | Feeds start and end | held | 326 cases | the 5 s and the 2 s |
| P44 | All comes back by itself | held | 324 cases |  |
| P45 | Any edge serves any cell | held | 26443 cases | headers, and the 600 ms |
| P46 | 400 ms under 5% loss | not checked |  | links with delay and jitter; browsers |
| P47 | Speakers talk through outages | not checked | missed on a starved machine: `speakers` in `outage-random` |  |
| P48 | A relay's death is short | not checked |  | the half second |
| P49 | No storm | not checked |  | signaling; 2,000 rooms |
| P50 | A join shows in 2 s | not checked |  |  |
| P51 | Other addresses, transports and codecs | not checked |  | all |
| P52 | Existing rooms are not degraded | not checked |  | all |
| P53 | Refusals are clear and quick | not checked |  |  |
| P54 | The limit is not overshot | not checked |  |  |
| P55 | A full cell survives a loss | not checked |  | all |
| P56 | Admission closes before a disk is full | not checked |  |  |
| P57 | 20,000 rooms, 50,000 viewers | not checked |  | all |
| P58 | Tokens are needed, and expire | not checked |  |  |
| P59 | Tokens keep to their role | not checked |  |  |
| P60 | Budgets are each caller's own | not checked |  | all |
| P61 | Strangers get nothing | not checked |  | all |
| P62 | Hostile media harms nobody | not checked |  | all |
| P63 | Rotation | not checked |  |  |
| P64 | A drained node exits | held | 12 cases |  |
| P65 | Members can be changed | not checked |  | that no room is interrupted |
| P66 | force-quorum loses nothing | not checked |  |  |
| P67 | Recovery | not checked |  |  |
| P68 | A backup restores | not checked |  |  |
| P69 | A mistake destroys nothing | not checked |  | another cell's ledger; a newer format |
| P70 | A draining cell opens no room | not checked |  | cell remove |
| P71 | Readiness tells the truth | held | 1 cases | node list, capacity |
| P72 | kiteline up restarts nodes | not checked |  |  |
| P73 | Resources are bounded | not checked |  | all |
| P74 | Timeouts do fire | not checked |  | the listing as disconnected |
| P75 | The retention deletes | not checked |  |  |
| P76 | An older build's data is served unchanged | held | 129035 cases |  |
| P77 | Devices and the layout | not checked |  | all |
| P78 | Slots run on | not checked |  | all |
| P79 | Offers and WHIP | not checked |  | all |
| P80 | Rooms leave a degraded node | not checked |  | all |
| P81 | Speakers are told of trouble | not checked |  | all |
| P82 | S3 and an outside etcd | not checked |  | all |

| run (seed 4401) | own lag at p99 | what failed |
|---|---|---|
| `upgrade` | 51ms | no check failed |
| `chaos-cameras` | 17ms | **harness** 2 of 109: 33.73s: opening a room: 503 {"status":503,"code":"at_capacity","reason":"the cell is at capacity (engine): the mixers that have the real engine are booked up; try again later, or add one"}  |
| `chaos-control` | 82ms | no check failed |
| `cells-chaos` | 324ms | **one_room** 16 of 663: 118.74s: one key got "201 west-n6u4ds2glfxq7ixg" and then "201 main-n6u4ds2glfxq7ixg"; **spent_key** 1 of 39: 245.78s: room west-n6u4ds2glfxq7ixg ended at 99.24s and is deleted, and its key gets 201 main-n6u4ds2glfxq7ixg |
| `outage-random` | 214ms | **kept** 13 of 35: room ytt2x5qih734je6s: 700ms of speaker 2, up to 30.80s, is not in the recording (); **speakers** 10 of 24263: room ytt2x5qih734je6s: 728 of 3969 packets were lost or over 400 ms late |
| `full-chaos` | 0s | **did not finish**: it left no outcome: signal: killed |
| `timeouts` | 0s | **did not finish**: it left no outcome: signal: killed |
| `force-quorum` | 0s | **did not finish**: it left no outcome: context canceled |
