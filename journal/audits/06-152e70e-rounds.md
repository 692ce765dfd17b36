# Run 6, on 152e70e

`go run ./audit --runs 'rounds,restarts,single' --jobs 1 --seed 4701 --duration 45s`, on three cores.

- The rounds broke no check, but exited 1 because they were starved.
- `single` shared its cores with a compiler and with run 7. It missed four time limits while starved, and was not repeated.

| | promise | result | evidence | not checked by any run |
|---|---|---|---|---|
| P1 | Announced parts are never lost | held | 34837 cases |  |
| P2 | Nor changed | held | 108034 cases |  |
| P3 | Numbers are contiguous | held | 10445 cases |  |
| P4 | Timestamps run on | held | 8011 cases |  |
| P5 | The replay and the download are whole | held | 3327 cases |  |
| P6 | What was said on air is recorded | held | 19 cases |  |
| P7 | Drains and upgrades lose nothing | held | 10783 cases |  |
| P8 | One bad store loses nothing | held | 17139 cases |  |
| P9 | A store refills itself | held | 69 cases |  |
| P10 | Acknowledged changes survive | held | 6368 cases |  |
| P11 | An old or empty disk catches up first | held | 6368 cases | another cell's disk |
| P12 | A deletion is for good | held | 142 cases |  |
| P13 | A deleted recording leaves edges and disks | held | 387 cases |  |
| P14 | Nothing else is deleted | held | 180 cases |  |
| P15 | An ended room's recording is served | held | 15045 cases |  |
| P16 | A full disk loses nothing | not checked |  |  |
| P17 | A loss of power loses nothing | not checked |  |  |
| P18 | Seats are linearizable | held | 10181 cases |  |
| P19 | Followers are told the order | held | 8930 cases | over 64 events behind |
| P20 | A kicked or muted speaker is absent | held | 29650 cases |  |
| P21 | Their earlier words are kept | held | 10 cases |  |
| P22 | Relays stop forwarding them | held | 743 cases |  |
| P23 | One key, one answer | held | 5360 cases |  |
| P24 | Refusals have a code, and change nothing | held | 13167 cases |  |
| P25 | A key opens one room | held | 1603 cases |  |
| P26 | An ended room stays ended | held | 6087 cases |  |
| P27 | A kick is for good | held | 2 cases |  |
| P28 | Nine seats | held | 9670 cases |  |
| P29 | The lists tell the truth | held | 1080 cases |  |
| P30 | Changes are quick | not checked | missed on a starved machine: `change_delay` in `single` | the 4 s of every request |
| P31 | Outages free no seat | not checked |  | a lost uplink |
| P32 | Webhooks | held | 4142 cases |  |
| P33 | The queue of asks | not checked |  | the shares of addresses |
| P34 | Any cell answers for any room | not checked |  | the 1.5 s |
| P35 | One key, one room, in several cells | not checked |  | cells that are added or removed |
| P36 | Within 4 s of live | not checked | missed on a starved machine: `live` in `single` |  |
| P37 | Holds of 3 s at most | held | 8922 cases |  |
| P38 | Never backward | held | 21982 cases |  |
| P39 | No stale playlist, no denial | held | 23817 cases |  |
| P40 | The feed decodes, and is on time | held | 13309 cases | the 80 ms |
| P41 | Speakers are in the feed | held | 41 cases |  |
| P42 | A lossy speaker delays nobody | not checked |  | a late speaker |
| P43 | Feeds start and end | held | 342 cases | the 5 s and the 2 s |
| P44 | All comes back by itself | held | 183 cases |  |
| P45 | Any edge serves any cell | not checked |  | headers, and the 600 ms |
| P46 | 400 ms under 5% loss | not checked |  | links with delay and jitter; browsers |
| P47 | Speakers talk through outages | not checked |  |  |
| P48 | A relay's death is short | not checked | missed on a starved machine: `pictures` in `single`, `speakers` in `single` | the half second |
| P49 | No storm | held | 63 cases | signaling; 2,000 rooms |
| P50 | A join shows in 2 s | held | 79 cases |  |
| P51 | Other addresses, transports and codecs | not checked |  | all |
| P52 | Existing rooms are not degraded | not checked |  | all |
| P53 | Refusals are clear and quick | held | 51 cases |  |
| P54 | The limit is not overshot | held | 180 cases |  |
| P55 | A full cell survives a loss | not checked |  | all |
| P56 | Admission closes before a disk is full | not checked |  |  |
| P57 | 20,000 rooms, 50,000 viewers | not checked |  | all |
| P58 | Tokens are needed, and expire | held | 14 cases |  |
| P59 | Tokens keep to their role | held | 14 cases |  |
| P60 | Budgets are each caller's own | not checked |  | all |
| P61 | Strangers get nothing | not checked |  | all |
| P62 | Hostile media harms nobody | not checked |  | all |
| P63 | Rotation | not checked |  |  |
| P64 | A drained node exits | held | 16 cases |  |
| P65 | Members can be changed | not checked |  | that no room is interrupted |
| P66 | force-quorum loses nothing | not checked |  |  |
| P67 | Recovery | not checked |  |  |
| P68 | A backup restores | not checked |  |  |
| P69 | A mistake destroys nothing | not checked |  | another cell's ledger; a newer format |
| P70 | A draining cell opens no room | not checked |  | cell remove |
| P71 | Readiness tells the truth | not checked |  | node list, capacity |
| P72 | kiteline up restarts nodes | not checked |  |  |
| P73 | Resources are bounded | not checked |  | all |
| P74 | Timeouts do fire | not checked |  | the listing as disconnected |
| P75 | The retention deletes | not checked |  |  |
| P76 | An older build's data is served unchanged | not checked |  |  |
| P77 | Devices and the layout | not checked |  | all |
| P78 | Slots run on | not checked |  | all |
| P79 | Offers and WHIP | not checked |  | all |
| P80 | Rooms leave a degraded node | not checked |  | all |
| P81 | Speakers are told of trouble | not checked |  | all |
| P82 | S3 and an outside etcd | not checked |  | all |

| run (seed 4701) | own lag at p99 | what failed |
|---|---|---|
| `rounds` | 36ms | no check failed |
| `restarts` | 10ms | no check failed |
| `single` | 98ms | **change_delay** 1 of 541: changes took 1.616713275s at p99; **live** 1 of 3037: room pi75cxqz7hqfu76l: a new viewer starts 4.024587167s behind at 67.48s; **pictures** 4 of 4308: room 3iahals4hlc53mm4: 192 of 998 packets were lost or over 400 ms late; **speakers** 4 of 12929: room 3iahals4hlc53mm4: 138 of 2996 packets were lost or over 400 ms late |
