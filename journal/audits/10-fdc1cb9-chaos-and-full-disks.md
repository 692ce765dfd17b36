# Run 10, on fdc1cb9

`go run ./audit --runs 'chaos,cold,full,outage-random,backlog-stores-pause' --jobs 1 --seed 4202`, on four cores that builds shared at times.

- `outage-random`: a guest was unmuted while no relay could hear control, which was [a bug](../bugs/an-unmute-that-no-relay-heard.md).
- `full`: a hole of 533 ms, where 500 are allowed, while the stores had no inodes. The audit lagged 45 ms, so short holes are not judged. It was not traced.

| | promise | result | evidence | not checked by any run |
|---|---|---|---|---|
| P1 | Announced parts are never lost | held | 100647 cases |  |
| P2 | Nor changed | held | 854263 cases |  |
| P3 | Numbers are contiguous | held | 30261 cases |  |
| P4 | Timestamps run on | held | 14354 cases |  |
| P5 | The replay and the download are whole | held | 21270 cases |  |
| P6 | What was said on air is recorded | **broken** | `kept` in `full`, `kept` in `outage-random` |  |
| P7 | Drains and upgrades lose nothing | not checked |  |  |
| P8 | One bad store loses nothing | held | 51875 cases |  |
| P9 | A store refills itself | held | 247 cases |  |
| P10 | Acknowledged changes survive | held | 11651 cases |  |
| P11 | An old or empty disk catches up first | held | 5062 cases | another cell's disk |
| P12 | A deletion is for good | held | 440 cases |  |
| P13 | A deleted recording leaves edges and disks | held | 1320 cases |  |
| P14 | Nothing else is deleted | held | 254 cases |  |
| P15 | An ended room's recording is served | held | 254 cases |  |
| P16 | A full disk loses nothing | **broken** | `kept` in `full` |  |
| P17 | A loss of power loses nothing | not checked |  |  |
| P18 | Seats are linearizable | held | 17628 cases |  |
| P19 | Followers are told the order | held | 15794 cases | over 64 events behind |
| P20 | A kicked or muted speaker is absent | held | 118305 cases |  |
| P21 | Their earlier words are kept | **broken** | `kept` in `outage-random` |  |
| P22 | Relays stop forwarding them | not checked |  |  |
| P23 | One key, one answer | held | 6742 cases |  |
| P24 | Refusals have a code, and change nothing | held | 12753 cases |  |
| P25 | A key opens one room | held | 4509 cases |  |
| P26 | An ended room stays ended | held | 440 cases |  |
| P27 | A kick is for good | not checked |  |  |
| P28 | Nine seats | held | 15909 cases |  |
| P29 | The lists tell the truth | held | 3754 cases |  |
| P30 | Changes are quick | not checked |  | the 4 s of every request |
| P31 | Outages free no seat | not checked |  | a lost uplink |
| P32 | Webhooks | held | 20165 cases |  |
| P33 | The queue of asks | not checked |  | the shares of addresses |
| P34 | Any cell answers for any room | not checked |  | the 1.5 s |
| P35 | One key, one room, in several cells | not checked |  | cells that are added or removed |
| P36 | Within 4 s of live | not checked |  |  |
| P37 | Holds of 3 s at most | not checked |  |  |
| P38 | Never backward | held | 96328 cases |  |
| P39 | No stale playlist, no denial | held | 180943 cases |  |
| P40 | The feed decodes, and is on time | held | 53986 cases | the 80 ms |
| P41 | Speakers are in the feed | not checked |  |  |
| P42 | A lossy speaker delays nobody | not checked |  | a late speaker |
| P43 | Feeds start and end | held | 768 cases | the 5 s and the 2 s |
| P44 | All comes back by itself | held | 339 cases |  |
| P45 | Any edge serves any cell | not checked |  | headers, and the 600 ms |
| P46 | 400 ms under 5% loss | not checked |  | links with delay and jitter; browsers |
| P47 | Speakers talk through outages | held | 76038 cases |  |
| P48 | A relay's death is short | not checked |  | the half second |
| P49 | No storm | not checked |  | signaling; 2,000 rooms |
| P50 | A join shows in 2 s | not checked |  |  |
| P51 | Other addresses, transports and codecs | not checked |  | all |
| P52 | Existing rooms are not degraded | not checked |  | all |
| P53 | Refusals are clear and quick | not checked |  |  |
| P54 | The limit is not overshot | not checked |  |  |
| P55 | A full cell survives a loss | not checked |  | all |
| P56 | Admission closes before a disk is full | held | 12 cases |  |
| P57 | 20,000 rooms, 50,000 viewers | not checked |  | all |
| P58 | Tokens are needed, and expire | not checked |  |  |
| P59 | Tokens keep to their role | not checked |  |  |
| P60 | Budgets are each caller's own | not checked |  | all |
| P61 | Strangers get nothing | not checked |  | all |
| P62 | Hostile media harms nobody | not checked |  | all |
| P63 | Rotation | not checked |  |  |
| P64 | A drained node exits | held | 17 cases |  |
| P65 | Members can be changed | not checked |  | that no room is interrupted |
| P66 | force-quorum loses nothing | not checked |  |  |
| P67 | Recovery | not checked |  |  |
| P68 | A backup restores | not checked |  |  |
| P69 | A mistake destroys nothing | not checked |  | another cell's ledger; a newer format |
| P70 | A draining cell opens no room | not checked |  | cell remove |
| P71 | Readiness tells the truth | held | 3 cases | node list, capacity |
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

| run (seed 4202) | own lag at p99 | what failed |
|---|---|---|
| `chaos` | 6ms | no check failed |
| `cold` | 7ms | no check failed |
| `full` | 45ms | **kept** 1 of 70: room mqadvllht4gse2cu: 500ms of speaker 1, up to 140.07s, is not in the recording (); the machine was starved |
| `outage-random` | 29ms | **kept** 1 of 88: room w3zdj6gq5dk5vrnt: 5.1s of speaker 8, up to 102.29s, is not in the recording (); the machine was starved |
| `backlog-stores-pause` | 6ms | no check failed |
