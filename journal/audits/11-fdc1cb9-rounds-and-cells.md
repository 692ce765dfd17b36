# Run 11, on fdc1cb9

`go run ./audit --runs 'rounds,cells-blip,cells' --jobs 1 --seed 2002`, on four cores.

| | promise | result | evidence | not checked by any run |
|---|---|---|---|---|
| P1 | Announced parts are never lost | held | 66944 cases |  |
| P2 | Nor changed | held | 328539 cases |  |
| P3 | Numbers are contiguous | held | 19978 cases |  |
| P4 | Timestamps run on | held | 16256 cases |  |
| P5 | The replay and the download are whole | held | 5023 cases |  |
| P6 | What was said on air is recorded | not checked |  |  |
| P7 | Drains and upgrades lose nothing | not checked |  |  |
| P8 | One bad store loses nothing | held | 40322 cases |  |
| P9 | A store refills itself | held | 48 cases |  |
| P10 | Acknowledged changes survive | held | 16846 cases |  |
| P11 | An old or empty disk catches up first | held | 16846 cases | another cell's disk |
| P12 | A deletion is for good | held | 457 cases |  |
| P13 | A deleted recording leaves edges and disks | held | 2523 cases |  |
| P14 | Nothing else is deleted | held | 495 cases |  |
| P15 | An ended room's recording is served | held | 52080 cases |  |
| P16 | A full disk loses nothing | not checked |  |  |
| P17 | A loss of power loses nothing | not checked |  |  |
| P18 | Seats are linearizable | held | 24235 cases |  |
| P19 | Followers are told the order | held | 19176 cases | over 64 events behind |
| P20 | A kicked or muted speaker is absent | held | 149982 cases |  |
| P21 | Their earlier words are kept | not checked |  |  |
| P22 | Relays stop forwarding them | held | 2516 cases |  |
| P23 | One key, one answer | held | 11929 cases |  |
| P24 | Refusals have a code, and change nothing | held | 39938 cases |  |
| P25 | A key opens one room | held | 4497 cases |  |
| P26 | An ended room stays ended | held | 21090 cases |  |
| P27 | A kick is for good | held | 2 cases |  |
| P28 | Nine seats | held | 22649 cases |  |
| P29 | The lists tell the truth | held | 3404 cases |  |
| P30 | Changes are quick | held | 4966 cases | the 4 s of every request |
| P31 | Outages free no seat | not checked |  | a lost uplink |
| P32 | Webhooks | held | 7901 cases |  |
| P33 | The queue of asks | not checked |  | the shares of addresses |
| P34 | Any cell answers for any room | held | 13918 cases | the 1.5 s |
| P35 | One key, one room, in several cells | held | 3770 cases | cells that are added or removed |
| P36 | Within 4 s of live | held | 22296 cases |  |
| P37 | Holds of 3 s at most | held | 15075 cases |  |
| P38 | Never backward | held | 34819 cases |  |
| P39 | No stale playlist, no denial | held | 37582 cases |  |
| P40 | The feed decodes, and is on time | held | 26336 cases | the 80 ms |
| P41 | Speakers are in the feed | held | 33 cases |  |
| P42 | A lossy speaker delays nobody | not checked |  | a late speaker |
| P43 | Feeds start and end | held | 963 cases | the 5 s and the 2 s |
| P44 | All comes back by itself | held | 307 cases |  |
| P45 | Any edge serves any cell | held | 64115 cases | headers, and the 600 ms |
| P46 | 400 ms under 5% loss | not checked |  | links with delay and jitter; browsers |
| P47 | Speakers talk through outages | not checked |  |  |
| P48 | A relay's death is short | held | 97787 cases | the half second |
| P49 | No storm | held | 76 cases | signaling; 2,000 rooms |
| P50 | A join shows in 2 s | held | 118 cases |  |
| P51 | Other addresses, transports and codecs | not checked |  | all |
| P52 | Existing rooms are not degraded | not checked |  | all |
| P53 | Refusals are clear and quick | held | 51 cases |  |
| P54 | The limit is not overshot | held | 360 cases |  |
| P55 | A full cell survives a loss | not checked |  | all |
| P56 | Admission closes before a disk is full | not checked |  |  |
| P57 | 20,000 rooms, 50,000 viewers | not checked |  | all |
| P58 | Tokens are needed, and expire | held | 14 cases |  |
| P59 | Tokens keep to their role | held | 14 cases |  |
| P60 | Budgets are each caller's own | not checked |  | all |
| P61 | Strangers get nothing | not checked |  | all |
| P62 | Hostile media harms nobody | not checked |  | all |
| P63 | Rotation | not checked |  |  |
| P64 | A drained node exits | held | 4 cases |  |
| P65 | Members can be changed | not checked |  | that no room is interrupted |
| P66 | force-quorum loses nothing | not checked |  |  |
| P67 | Recovery | not checked |  |  |
| P68 | A backup restores | not checked |  |  |
| P69 | A mistake destroys nothing | not checked |  | another cell's ledger; a newer format |
| P70 | A draining cell opens no room | held | 50 cases | cell remove |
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

| run (seed 2002) | own lag at p99 | what failed |
|---|---|---|
| `rounds` | 20ms | no check failed |
| `cells-blip` | 6ms | no check failed |
| `cells` | 31ms | no check failed; the machine was starved |
